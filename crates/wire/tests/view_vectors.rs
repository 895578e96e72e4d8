//! The test vectors in `docs/protocol/view-protocol.md` are what the code writes, and reads.

use surefoot_game::SessionId;
use surefoot_wire::view::{
    Answer, Baseline, Bend, CodedView, Codes, Coding, Entries, EntryBuffer, Order, Path, Roster,
    Sighting, Tile, Watch,
};
use surefoot_wire::{Entropy, Key};

const DOCUMENT: &str = include_str!("../../../docs/protocol/view-protocol.md");
const KEY: Key = Key([0x22; 16]);
const SESSION: SessionId = SessionId(42);

#[derive(Default)]
struct Vectors {
    text: String,
    roster: Roster,
    codes: Codes,
    views: u16,
}

impl Vectors {
    fn add(&mut self, name: &str, bytes: &[u8]) {
        for (nth, line) in bytes.chunks(40).enumerate() {
            let hex: String = line.iter().map(|byte| format!("{byte:02x}")).collect();
            self.text += &format!("{:16}{hex}\n", if nth == 0 { name } else { "" });
        }
    }

    /// The handles after those of `sent` are gone.
    fn add_view(&mut self, name: &str, tick: u32, sent: &[(Sighting, Coding)], path: Path) {
        self.codes.has_paths = !path.is_straight();
        let mut buffer = [0; size_of::<EntryBuffer>()];
        let mut entries = Entries::new(&mut buffer, (tick, self.codes), 2, 2 - sent.len());
        sent.iter().for_each(|(it, coding)| assert!(entries.sighting(it, *coding, &path)));
        (sent.len()..2).for_each(|_| entries.gone());
        self.codes = entries.better_codes();
        let (number, entries) = (self.views.wrapping_sub(1), entries.finish());
        let coded = CodedView { stream: 0x0102_0304, number, tick, is_partial: false, entries };
        self.views += 1;
        let (order, mut out) = (Order { watch: 9, sequence: self.views }, Vec::new());
        Answer::View(coded).encrypt((SESSION, &KEY), order, &mut Entropy::new([0; 32]), &mut out);
        self.add(name, &out);
        assert_eq!(Answer::open(&mut out, &KEY), Ok((order, Answer::View(coded))));
        let read = self.roster.read(&coded).unwrap();
        assert!(
            read.neighbours.iter().eq(sent.iter().map(|(it, _)| it)) && read.unsighted.is_empty()
        );
        assert!(read.sightings().all(|(_, it)| it.cloned().unwrap_or_default() == path));
    }
}

#[test]
fn the_document_holds_the_bytes_that_the_code_writes() {
    let (appearance, outfit) = ([1, 2, 3, 4, 5, 6, 7, 8], [0; 24]);
    let first = Sighting {
        session: SessionId(7),
        tick: 1_001,
        position_mm: [100, -200, 300],
        appearance,
        outfit,
    };
    let (session, position_mm) = (SessionId(1 << 63), [-5_000, 0, 0]);
    let mut other = Sighting { session, tick: 990, position_mm, appearance: [0; 8], outfit };
    other.outfit[23] = 0x55;
    let mut second = Sighting { tick: 1_006, position_mm: [150, -200, 271], ..first };
    second.appearance[0] = 0xff;
    let mut third = Sighting { tick: 1_015, position_mm: [240, -199, 220], ..first };
    (third.appearance[0], third.appearance[7], third.outfit[0]) = (0xfe, 9, 0x66);
    let kept = Baseline::new(&first, 1_000, None);
    let later = Baseline::new(&second, 1_005, Some(&kept));

    let mut vectors = Vectors::default();
    let (whole, straight) = (Coding::Whole { keep: true }, Path::default);
    vectors.add_view("first view", 1_000, &[(first, whole), (other, whole)], straight());
    let update = Coding::Update { which: false, base: &kept, keep: true };
    vectors.add_view("second view", 1_005, &[(second, update)], straight());
    let update = Coding::Update { which: true, base: &later, keep: false };
    vectors.add_view("third view", 1_015, &[(third, update)], straight());
    let fourth = Sighting { tick: 1_041, position_mm: [900, -200, 300], ..first };
    let bends = [(1_031, [800, 150, 300]), (1_021, [-40, -200, 250])];
    let bends = bends.map(|(tick, position_mm)| Bend { tick, position_mm }).into();
    let path = Path { bends, is_cut: true };
    vectors.add_view("fourth view", 1_040, &[(fourth, Coding::FollowUp(&kept))], path);
    let watch = Watch {
        session: SESSION,
        tile: Tile([-1, 2]),
        number: 10,
        cookie: 5,
        interval: <_>::default(),
        wants_figures: true,
        acks: [vectors.roster.ack(), <_>::default()],
        grant: None,
    };
    let mut out = Vec::new();
    watch.encrypt(&KEY, &mut Entropy::new([0; 32]), &mut out);
    vectors.add("watch", &out);
    let block = format!("```text\n{}```", vectors.text);
    assert!(DOCUMENT.contains(&block), "docs/protocol/view-protocol.md should hold:\n{block}");
}
