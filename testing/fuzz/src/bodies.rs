//! Offers of bodies: their parser, and steps among whatever it lets through.

use arbitrary::Arbitrary;
use hockey::{Hockey, State};
use surefoot_game::bytemuck::{bytes_of, bytes_of_mut, cast};
use surefoot_game::{
    Body, DatedOffer, Game, Knowledge, MAX_CANDIDATES, Offer, OfferedBody, Offers, SessionId, Tick,
    WorldTime, WorldUpdate,
};
use surefoot_wire::codec::Reader;
use surefoot_wire::notice::Notice;
use surefoot_wire::{Entropy, Key, MAX_PACKET_BYTES, offer};

const SESSION: SessionId = SessionId(1);
const KEY: Key = Key([1; 16]);

/// Where a body is from the player, its age, its velocity and its data.
type Other = ([i16; 2], i8, [i8; 3], [u8; 6]);

#[derive(Arbitrary)]
enum Move {
    /// An offer as a view server sends it.
    Bytes(Vec<u8>),
    /// One as the log or a Notice has it.
    DatedBytes(Vec<u8>),
    /// One that is chosen from these bodies.
    Crowd(Vec<Other>),
    Steps {
        input: [u8; 4],
        names_newest: bool,
        count: u8,
    },
}

/// No bytes cause a panic, every offer fits a packet and arrives as it was logged, and a step that is not
/// marked is the one that its client predicts.
pub fn bodies(bytes: &[u8]) {
    let (mut offers, mut state) = (Offers::NONE, Hockey::new(0).spawn(SESSION));
    let world = Hockey::new(0).surroundings().expect("contact needs them");
    world.apply(bytes_of_mut(&mut state), Tick(0), &WorldUpdate::SetTime(WorldTime(1_000)));
    for it in crate::script(bytes, 32) {
        let (time, position_mm) = (state.world.now(), Hockey::new(0).position(&state));
        let dated = match it {
            Move::Bytes(bytes) => offer::read(&mut Reader::new(&bytes)).ok().map(|mut it| {
                it.own.session = SESSION;
                offers.date(it, time + 1)
            }),
            Move::DatedBytes(bytes) => offer::read_dated(&mut Reader::new(&bytes), SESSION).ok(),
            Move::Crowd(others) => {
                let own =
                    OfferedBody { session: SESSION, time, position_mm, body: Body::default() };
                let body = |(id, ([x, z], age, velocity, data)): (u64, Other)| OfferedBody {
                    session: SessionId(id),
                    time: WorldTime(time.0.wrapping_add_signed(age.into())),
                    position_mm: [
                        position_mm[0] + i64::from(x / 8),
                        0,
                        position_mm[2] + i64::from(z / 8),
                    ],
                    body: Body { velocity_mm: velocity.map(i16::from), data },
                };
                let mut others = Vec::from_iter((2..).zip(others).take(MAX_CANDIDATES).map(body));
                let contact = Hockey::new(0).contact().expect("it has contact");
                Some(offers.date(Offer::choose(&contact, own, &mut others, 12_000), time + 1))
            }
            Move::Steps { input, names_newest, count } => {
                (0..count).for_each(|_| step(&offers, &mut state, (input, names_newest)));
                offers.drop_spent(&Hockey::new(0), &state);
                None
            }
        };
        dated.iter().for_each(|it| offers.insert(log_and_send(it)));
    }
}

fn log_and_send(dated: &DatedOffer) -> DatedOffer {
    let (mut entry, mut packet) = (Vec::new(), Vec::new());
    offer::write_dated(&mut entry, SESSION, dated);
    let logged = offer::read_dated(&mut Reader::new(&entry), SESSION).expect("it was just written");
    let own = logged.offer.own.session;
    Notice::write_offer((own, &logged), &KEY, &mut Entropy::new([0; 32]), &mut packet);
    assert!(packet.len() <= MAX_PACKET_BYTES, "an offer needs two packets");
    let Ok(Notice::Offer(mut heard)) = Notice::open(&mut packet, &KEY) else {
        panic!("it is lost")
    };
    heard.offer.own.session = own;
    assert_eq!(*heard, logged);
    logged
}

fn step(offers: &Offers, state: &mut State, (input, names_newest): ([u8; 4], bool)) {
    let (mut input, mut predicted, marks) = (cast(input), *state, state.touch.marks());
    if names_newest {
        offers.name_newest(&Hockey::new(0), state, &mut input);
    }
    offers.step(&Hockey::new(0), &mut predicted, &input, Knowledge::Named);
    offers.step(&Hockey::new(0), state, &input, Knowledge::Full);
    assert!(
        state.touch.marks() != marks || bytes_of(state) == bytes_of(&predicted),
        "a surprise has no mark"
    );
}
