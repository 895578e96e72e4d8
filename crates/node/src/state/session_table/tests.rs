use std::num::NonZeroU8;

use surefoot_game::fixed::{Rng, mix};
use surefoot_wire::ShardId;
use surefoot_wire::digest::StateDigest;

use super::*;
use crate::disk::{Batch, Op};
use crate::state::input_batch::{InputBatch, Step};
use crate::state::packing::pack_state;
use crate::state::thinning::{restore, thin};

const SLOTS: u16 = 300;

/// A game whose state is a hash of its inputs, in order.
pub struct Hasher;

impl Game for Hasher {
    const NAME: &'static str = "hasher";
    const VERSION: u32 = 1;
    type State = u64;
    type Input = u16;
    type Command = u8;

    fn new(_: u64) -> Hasher {
        Hasher
    }
    fn spawn(&self, session: SessionId) -> u64 {
        session.0
    }
    fn step(&self, state: &mut u64, input: &u16) {
        *state = mix(*state ^ u64::from(*input));
    }
    fn filler(&self, state: &u64) -> u16 {
        *state as u16
    }
    fn command(&self, _: &mut u64, _: &u8) {}
    fn position(&self, _: &u64) -> [i64; 3] {
        [0; 3]
    }
}

/// A leader that makes every step, and a follower that has only the log.
struct Pair {
    leader: SessionTable<Hasher>,
    batch: InputBatch<u16>,
    follower: SessionTable<Hasher>,
    /// Whether it logs states and evictions as earlier builds did.
    is_earlier_build: bool,
    rng: Rng,
    /// All that has been sent.
    log: Vec<u8>,
}

impl Pair {
    fn new(seed: u64) -> Pair {
        let (leader, follower, rng) = (SessionTable::new(), SessionTable::new(), Rng::new(seed));
        let mut pair = Pair {
            leader,
            batch: InputBatch::EMPTY,
            follower,
            is_earlier_build: false,
            log: Vec::new(),
            rng,
        };
        (0..SLOTS).for_each(|slot| pair.enter(Slot(slot)));
        pair
    }

    fn send(&mut self, entry: &Entry<Hasher>) {
        let mut log = Vec::new();
        if !self.batch.is_empty() {
            Entry::<Hasher>::Inputs(self.batch.pack(&mut self.leader.last_inputs)).write(&mut log);
        }
        entry.write(&mut log);
        self.log.extend(&log);
        let mut log = Reader::new(&log);
        while !log.is_empty() {
            self.follower.apply(&Entry::read(&mut log).unwrap().unwrap()).unwrap();
        }
    }

    fn record(&mut self, entry: &Entry<Hasher>) {
        self.send(entry);
        self.leader.apply(entry).unwrap();
    }

    fn enter(&mut self, slot: Slot) {
        let mut bytes = Vec::new();
        Session::spawn(&Hasher, SessionId(self.rng.roll())).write(&mut bytes);
        self.record(&Entry::Enter(slot, &bytes));
    }

    fn packed_state(&self, slot: Slot) -> Vec<u8> {
        let mut state = Vec::new();
        pack_state(&self.leader.get(slot).unwrap().state, &mut state);
        state
    }

    fn step(&mut self, slot: Slot, is_filler: bool) {
        let (clock, input) = (self.leader.clock, self.rng.any::<u16>() >> self.rng.between(0, 15));
        let session = self.leader.get_mut(slot).unwrap();
        Hasher.step(&mut session.state, &input);
        session.count_step(clock, is_filler);
        session.digest = StateDigest::of(&session.state.to_ne_bytes());
        let step = Step { input, digest: session.digest };
        if (session.tick.0 + u64::from(slot.0)).is_multiple_of(snapshot_every::<Hasher>() as u64) {
            let (state, base) =
                (&self.packed_state(slot), (!self.is_earlier_build).then_some(input));
            self.send(&Entry::Stepped { slot, is_filler, base, state });
            base.inspect(|base| self.leader.last_inputs.set(slot, *base));
        } else if is_filler {
            self.send(&Entry::Fillers(slot, NonZeroU8::MIN, step));
        } else {
            self.batch.push(slot, step);
        }
    }

    /// Low slots are much busier than high ones, and overspend their credit while those bank theirs.
    fn do_anything(&mut self) {
        let slot =
            Slot((self.rng.between(0, i64::from(SLOTS) - 1) >> self.rng.between(0, 5)) as u16);
        match self.rng.between(0, 2_000) {
            0 => {
                let earlier = Entry::EvictKeepingInput(slot);
                self.record(&if self.is_earlier_build { earlier } else { Entry::Evict(slot) });
                self.enter(slot);
            }
            1 if self.rng.between(0, 20) == 0 => {
                self.record(&Entry::Change(slot, Change::State(&self.packed_state(slot))));
            }
            2..10 => {
                let tick = self.leader.get(slot).unwrap().tick;
                self.record(&Entry::Change(slot, Change::Confirm(tick)));
            }
            10..50 => self.record(&Entry::Clock(1)),
            roll => self.step(slot, roll < 90),
        }
    }

    fn assert_a_takeover_would_match(&mut self) {
        self.record(&Entry::Clock(0));
        self.follower.catch_up();
        let [mut snapshot, mut expected, mut found] = [const { Vec::new() }; 3];
        assert!(self.follower.draft(&mut snapshot).is_empty());
        let mut heir = SessionTable::<Hasher>::read(&mut Reader::new(&snapshot), 1, None).unwrap();
        for slot in 0..SLOTS {
            let session = heir.get_mut(Slot(slot)).unwrap();
            let mut state = session.state;
            session.deferred().iter().for_each(|input| Hasher.step(&mut state, input));
            assert!(session.is_leaders(&state), "slot {slot}");
            session.set_state(state);
        }
        assert!(self.leader.draft(&mut expected).is_empty());
        assert!(heir.draft(&mut found).is_empty());
        assert!(expected == found);
    }
}

#[test]
fn a_follower_can_take_over_at_any_moment_whichever_builds_wrote_its_log() {
    for seed in 0..10 {
        let mut pair = Pair::new(seed);
        for _ in 0..20 {
            pair.is_earlier_build = pair.rng.between(0, 3) == 0;
            (0..200_000 >> pair.rng.between(0, 12)).for_each(|_| pair.do_anything());
            match pair.rng.between(0, 2) {
                0 => _ = pair.follower.read_backlog(1_000),
                _ => pair.assert_a_takeover_would_match(),
            }
        }
    }
}

#[test]
fn inputs_are_dropped_unread_and_a_resting_session_holds_back_only_a_bounded_number() {
    let (mut pair, interval) = (Pair::new(1), snapshot_every::<Hasher>());
    for (first, most_ticks) in [(0, 2 * interval), (1, interval + MAX_CREDIT as usize)] {
        for _ in 0..10 * interval + 7 {
            (first..SLOTS).for_each(|slot| pair.step(Slot(slot), false));
            pair.record(&Entry::Clock(1));
            assert!(pair.follower.backlog.len() <= usize::from(SLOTS) * most_ticks);
            assert!(first > 0 || pair.follower.sessions().all(|it| it.deferred().is_empty()));
        }
    }
    assert_eq!(pair.follower.get(Slot(0)).unwrap().deferred().len(), 7);
    pair.assert_a_takeover_would_match();
}

#[test]
fn a_batch_that_names_an_empty_slot_is_refused_whole() {
    let mut pair = Pair::new(1);
    pair.record(&Entry::Evict(Slot(5)));
    let (mut batch, mut last) = (InputBatch::EMPTY, LastInputs::NONE);
    last.cover(Slot(SLOTS));
    for empty in [5, SLOTS] {
        let step = Step { input: 1, digest: StateDigest(1) };
        [4, empty].into_iter().for_each(|slot| batch.push(Slot(slot), step));
        assert!(pair.follower.apply(&Entry::Inputs(batch.pack(&mut last))).is_err());
    }
    pair.enter(Slot(5));
    pair.assert_a_takeover_would_match();
}

/// It is written for two shards, after a checkpoint, so that the second has to move up.
fn thinned(log: &[u8]) -> Vec<u8> {
    let append = |nth| Op::Append {
        shard: ShardId(nth as u16),
        bytes: 3 + nth * log.len()..3 + (nth + 1) * log.len(),
    };
    let ops = vec![Op::Checkpoint { shard: ShardId(0), bytes: 0..3 }, append(0), append(1)];
    let mut batch = Batch { ops, bytes: [&[7; 3], log, log].concat(), ..Batch::default() };
    thin::<Hasher>(&mut batch);
    let Batch { ops, bytes, .. } = &mut batch;
    let parts = Vec::from_iter(ops.iter_mut().flat_map(Op::bytes_mut).map(|it| &bytes[it.clone()]));
    assert!(parts[0] == [7; 3] && parts[1] == parts[2] && parts.concat() == *bytes);
    parts[1].to_vec()
}

#[test]
fn a_replay_that_differs_only_in_its_last_step_fails_though_half_of_the_digest_is_alike() {
    let mut pair = Pair::new(1);
    for _ in 0..3 {
        pair.step(Slot(1), false);
        pair.record(&Entry::Clock(1));
    }
    pair.follower.catch_up();
    let session = pair.follower.get(Slot(1)).unwrap();
    let last = pair.leader.get(Slot(1)).unwrap().state;
    assert!(session.deferred().len() == 3 && session.is_leaders(&last));
    let digest = |state: u64| StateDigest::of(&state.to_ne_bytes()).0;
    for alike in [0x0000_ffff, 0xffff_0000] {
        let is_alike = |it: &u64| (digest(*it) ^ digest(last)) & alike == 0;
        let wrong = (1..).map(mix).find(is_alike).unwrap();
        assert!(!session.is_leaders(&wrong), "{alike:#x}");
    }
}

#[test]
fn a_thinned_log_gives_the_same_replica_after_each_write_and_has_the_same_offsets() {
    let (mut pair, mut disk, mut written) = (Pair::new(3), Vec::new(), 0);
    for _ in 0..60 {
        (0..20_000 >> pair.rng.between(0, 10)).for_each(|_| pair.do_anything());
        pair.record(&Entry::Clock(1));
        disk.extend(thinned(&pair.log[std::mem::replace(&mut written, pair.log.len())..]));
        let (restored, exact_from) = restore::<Hasher>(&disk);
        assert!(restored[exact_from..] == pair.log[exact_from..]);
        let mut entries = Reader::new(&restored);
        pair.follower = SessionTable::new();
        while let Some(entry) = Entry::read(&mut entries) {
            pair.follower.apply(&entry.unwrap()).unwrap();
        }
        pair.assert_a_takeover_would_match();
    }
    assert!(disk.len() < written * 3 / 4, "{} of {written} bytes", disk.len());
}

#[test]
fn a_run_of_fillers_does_what_the_single_ones_of_earlier_builds_did() {
    let step = Step { input: 0x0007, digest: StateDigest(0x0403_0201) };
    let mut run = Vec::new();
    Entry::<Hasher>::Fillers(Slot(5), NonZeroU8::new(200).unwrap(), step).write(&mut run);
    let singles = [5 << 2 | 1, 7, 0, 1, 2, 3, 4].repeat(200);
    let [of_run, of_singles] = [&run, &singles].map(|log| {
        let (mut table, mut log, mut snapshot) =
            (Pair::new(1).follower, Reader::new(log), Vec::new());
        while !log.is_empty() {
            table.apply(&Entry::read(&mut log).unwrap().unwrap()).unwrap();
        }
        table.catch_up();
        assert_eq!(table.get(Slot(5)).unwrap().fillers, 200);
        assert!(table.draft(&mut snapshot).is_empty());
        snapshot
    });
    assert!(of_run == of_singles && run.len() < 10);
}
