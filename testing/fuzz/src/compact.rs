//! The compact packets' parsers, given bodies that only a holder of the key could send.

use arbitrary::Arbitrary;
use ccm::consts::{U8, U13};
use ccm::{AeadInOut, Ccm, KeyInit};
use skyreach::{Skyreach, State};
use surefoot_game::Tick;
use surefoot_game::bytemuck::cast;
use surefoot_wire::ccm::ShortTagKey;
use surefoot_wire::dialect::{Dialect, Options};
use surefoot_wire::differences::Widths;
use surefoot_wire::input::{Header, Report, Uplink};
use surefoot_wire::state::{Newest, Reply};
use surefoot_wire::{Key, ShardId, Slot};

use crate::edit::Edit;

const KEY: Key = Key([1; 16]);
const CONFIRMED: Tick = Tick(1_000);

type Input = [u8; 6];

#[derive(Arbitrary)]
enum Packet {
    /// Each input is the one before, with changes. The owner has stepped so many ticks beyond the confirmed one.
    Inputs { widths: [u8; 6], omitted: u8, changes: Vec<Input>, stepped: u8, edit: Option<Edit> },
    /// For the epoch 0 and a tick below 32, with no fillers.
    State { header: u16, body: Vec<u8>, input: Option<Input>, fill: u8 },
}

/// No body causes a panic, and an owner takes from an unchanged Input just the inputs that were sent.
pub fn compact(bytes: &[u8]) {
    for packet in crate::script(bytes, 8) {
        match packet {
            Packet::Inputs { widths, omitted, changes, stepped, edit } => {
                let widths = widths.iter().rfold(0, |all, it| all << 4 | u32::from(it % 9));
                let inputs = changes.iter().scan([0_u8; 6], |input, change| {
                    *input = std::array::from_fn(|at| input[at].wrapping_add(change[at]));
                    Some(*input)
                });
                let widths = Widths::new(widths, size_of::<Input>()).ok();
                send_inputs(widths, (omitted, &Vec::from_iter(inputs)), stepped % 32, edit);
            }
            Packet::State { header, body, input, fill } => {
                send_state(header & 0x37df | 0x4000, body, input, fill);
            }
        }
    }
}

/// The first of the `inputs` is for the last omitted tick, and is not sent.
fn send_inputs(
    widths: Option<Widths>,
    (omitted, inputs): (u8, &[Input]),
    stepped: u8,
    edit: Option<Edit>,
) -> Option<()> {
    let options = Options { widths, ..Options::default() };
    let mut uplink = Uplink { options, ..Uplink::new(KEY, ShardId(1), Slot(2)) };
    let (mut long, mut packet, mut dialect) = (Vec::new(), Vec::new(), Dialect::default());
    uplink.write_inputs(&Report::default(), [], &mut long);
    let first = Header::read(&long).and_then(|it| it.open(&mut long, &KEY, size_of::<Input>()));
    dialect.note_options(&first.expect("it has just been written"), &KEY);

    let rows = (&inputs.first()?[..], inputs[1..].iter().map(|it| &it[..]));
    uplink.write_compact((CONFIRMED, omitted), rows, &mut packet, None)?;
    let (base, mut tick) = (CONFIRMED + omitted.into(), CONFIRMED + stepped.into());
    let sent = |tick: Tick| inputs.get(tick.0.checked_sub(base.0)? as usize).copied();
    dialect.note_step::<Skyreach>(tick, &cast(sent(tick).unwrap_or_default()));
    let header = Header::read(&packet).expect("it has a header").expand(1, tick, 0);
    edit.iter()
        .for_each(|it| it.apply_encrypted(&mut packet, &KEY, &header.nonce(), header.size()));

    let mut opened = header.open(&mut packet, &KEY, size_of::<Input>()).ok()?;
    dialect.read(&mut opened, tick);
    let (mut input, last) = ([0; 6], base + (inputs.len() as u64 - 1));
    let can_step = sent(tick).is_some() && last.since(CONFIRMED) <= u8::MAX.into();
    while opened.unpack_next(&mut input).ok()? {
        tick = tick + 1;
        assert!(edit.is_some() || Some(input) == sent(tick), "an input was invented");
    }
    assert!(edit.is_some() || !can_step || tick == last, "an input was missed");
    Some(())
}

/// It is encrypted as `docs/protocol/protocol.md` says, by the library.
fn send_state(header: u16, mut body: Vec<u8>, input: Option<Input>, fill: u8) {
    let (key, mut nonce) = (ShortTagKey::of(&KEY), [0; 13]);
    nonce[..2].copy_from_slice(&header.to_be_bytes());
    let cipher = Ccm::<aes::Aes128, U8, U13>::new(&key.0.into());
    let tag = cipher.encrypt_inout_detached(&nonce.into(), &[], (&mut body[..]).into());
    let mut packet = [&nonce[..2], &body, &tag.expect("the body is short")].concat();
    match Reply::open_compact(&mut packet, &key, &Newest::default()) {
        Ok(reply) => {
            let (since, mut state) = (reply.since.unwrap_or_default(), [fill; size_of::<State>()]);
            _ = reply.rebuild::<Skyreach>(since, &mut state, |_| input.map(cast));
        }
        Err(why) => assert_eq!(why, surefoot_wire::Rejected::Malformed),
    }
}
