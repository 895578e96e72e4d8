//! Random orders of play, backups, restores, losses, deletions and new clusters, held against a
//! player whose state is the list of the commands that it has taken.

use std::collections::{BTreeMap, BTreeSet};

use surefoot_game::fixed::mix;
use surefoot_game::{Era, Tick};
use surefoot_wire::codec::Reader;

use super::{
    CommandLog, Lineage, MAX_FINGERPRINTS, MAX_KEPT_KEYS, Outcome, RECENT_TICKS,
    REMEMBERED_COMMANDS, Receipt, Vouched,
};

#[derive(Clone, Default)]
struct Player {
    tick: Tick,
    log: CommandLog,
    state: Vec<u128>,
    /// Those that were pending at a deletion.
    erased: BTreeSet<u128>,
}

#[derive(Default)]
struct World {
    random: u64,
    player: Player,
    cluster_id: u64,
    last_era: Era,
    last_loss: Era,
    /// Each is a backup, a dump of the store, and a replica that could be salvaged.
    copies: Vec<Player>,
    /// The backend's record.
    receipts: BTreeMap<u128, Vec<(Receipt, Lineage)>>,
    /// The commands that a state has shown, at the ticks that a receipt may name.
    shown: BTreeSet<(Tick, u128)>,
    next_key: u128,
    /// How many commands come at once, now and then.
    burst: usize,
    /// The backend follows the older guide.
    keeps_only_latest: bool,
    restarts_often: bool,
    /// The previous release did not note that a restart had lost nothing.
    restarts_as_before: bool,
    last_deletion: u128,
}

impl World {
    fn below(&mut self, bound: usize) -> usize {
        self.random += 1;
        (mix(self.random) % bound as u64) as usize
    }

    fn act(&mut self) {
        if self.restarts_often && self.below(3) == 0 {
            self.restart();
        }
        match self.below(16) {
            0..=2 => self.send_new(1),
            3 => self.send_new(self.burst),
            4 => self.play(1),
            5 | 6 => {
                self.play(RECENT_TICKS + 1);
                self.send_new(1);
                self.play(1);
            }
            7 | 8 => self.copies.push(self.player.clone()),
            9 | 10 => {
                let backup = self.any_copy();
                self.restore(backup);
            }
            11 => self.go_back(),
            12 | 13 => self.send_lost_again(),
            _ => match self.below(5) {
                0 => self.restart(),
                1 => self.player.log.drop_pending(self.player.tick),
                2 => self.delete(),
                3 => self.salvage_deposed_leader(),
                _ => (self.cluster_id, self.player) = (self.cluster_id + 1, Player::default()),
            },
        }
    }

    fn send_new(&mut self, count: usize) {
        for _ in 0..count {
            self.next_key += 1;
            self.send(self.next_key);
        }
    }

    fn send(&mut self, key: u128) {
        let Player { tick, log, .. } = &mut self.player;
        if log.lacks_lineage() {
            log.lineage = Lineage::of(self.cluster_id);
        }
        if log.receipt(key, *tick).is_none() {
            log.push(key, [0; _], tick.era());
        }
        let receipts = self.receipts.entry(key).or_default();
        receipts.retain(|_| !self.keeps_only_latest);
        receipts.extend(log.receipt(key, *tick));
    }

    /// It also repeats some that are pending, as after a timeout.
    fn send_lost_again(&mut self) {
        for (key, outcome) in self.outcomes() {
            if matches!(outcome, Outcome::Pending | Outcome::Lost) && self.below(2) == 0 {
                self.send(key);
            }
        }
    }

    fn play(&mut self, steps: u64) {
        let Player { tick, log, state, .. } = &mut self.player;
        if !log.pending.is_empty() {
            state.extend(log.pending.iter().map(|(key, _)| *key));
            self.shown.extend(log.pending.iter().map(|(key, _)| (*tick + 1, *key)));
            log.note_applied(*tick + 1);
        }
        *tick = *tick + steps;
    }

    /// What was applied before it stays so.
    fn delete(&mut self) {
        let Player { tick, log, erased, .. } = &mut self.player;
        if log.lacks_lineage() {
            log.lineage = Lineage::of(self.cluster_id);
        }
        self.next_key += 1;
        self.last_deletion = self.next_key;
        erased.extend(log.pending.iter().map(|(key, _)| key));
        log.note_deletion(self.next_key, *tick);
        *tick = *tick + 1;
        assert!(log.restored(*tick, log) == *log, "starting anew changes no command's fate");
    }

    fn restart(&mut self) {
        match self.restarts_as_before {
            true => self.player.log.leave_era(self.player.tick),
            false => self.player.log.leave_whole_era(self.player.tick),
        }
        self.enter_next_era();
    }

    /// After a loss, or for a restore.
    fn begin_era(&mut self) {
        self.player.log.leave_era(self.player.tick);
        self.enter_next_era();
        self.last_loss = self.last_era;
    }

    fn enter_next_era(&mut self) {
        self.last_era = self.last_era.next(0).unwrap();
        self.player.log.move_salvaged(self.player.tick, self.last_era);
        self.player.tick = self.last_era.first_tick();
        self.show();
    }

    fn show(&mut self) {
        self.shown.extend(self.player.state.iter().map(|key| (self.player.tick, *key)));
    }

    fn any_copy(&mut self) -> Player {
        let at = self.below(self.copies.len() + 1);
        self.copies.get(at).cloned().unwrap_or_default()
    }

    fn go_back(&mut self) {
        self.player = self.any_copy();
        self.begin_era();
    }

    /// It applied a command that it never confirmed, and its successor gave another that place.
    fn salvage_deposed_leader(&mut self) {
        let committed = self.player.clone();
        self.send_new(1);
        self.receipts.remove(&self.next_key);
        self.play(20);
        let deposed = std::mem::replace(&mut self.player, committed);
        self.send_new(1);
        self.copies.push(self.player.clone());
        self.player = deposed;
        self.player.log.carry_recent(self.player.tick);
        self.begin_era();
    }

    fn restore(&mut self, mut backup: Player) {
        backup.log.leave_era(backup.tick);
        self.begin_era();
        let is_sent_meanwhile = self.below(3) == 0;
        is_sent_meanwhile.then(|| self.send_lost_again());
        let Player { tick, log, state, erased } = &mut self.player;
        (*log, *state, *tick) = (log.restored(*tick, &backup.log), backup.state, *tick + 1);
        *erased = backup.erased;
        let again = log.restored(*tick, &backup.log);
        assert!(again.pending == log.pending && again.lost == log.lost, "a repeat changes nothing");
        self.show();
    }

    fn outcomes(&self) -> Vec<(u128, Outcome)> {
        let outcomes = self.player.log.outcomes();
        let vouched = Vouched { all_receipts: !self.keeps_only_latest, one_history: true };
        let judge = |(&key, receipts): (_, &Vec<_>)| {
            let each = receipts.iter().map(|&(it, lineage)| {
                let outcome = outcomes.answer(key, it, Some(lineage), vouched);
                outcomes.settle(outcome, (key, it, Some(lineage)), self.last_loss)
            });
            (key, each.min().unwrap())
        };
        self.receipts.iter().map(judge).collect()
    }

    /// Returns how many answers are unknown.
    fn check(&self) -> Result<usize, String> {
        let Player { log, state, erased, .. } = &self.player;
        let mut times = BTreeMap::<u128, (u32, u32)>::new();
        state.iter().for_each(|key| times.entry(*key).or_default().0 += 1);
        log.pending.iter().for_each(|(key, _)| times.entry(*key).or_default().1 += 1);
        let repeated = erased.iter().find(|it| times.contains_key(it));
        if let Some(key) = repeated.filter(|_| log.last_unlisted_erased == 0) {
            return Err(format!("{key} was erased, and has been taken again"));
        }
        let may_be_erased = |key| log.last_unlisted_erased > 0 && key < self.last_deletion;
        let mut unknown = 0;
        for (key, outcome) in self.outcomes() {
            match (outcome, times.get(&key).copied().unwrap_or_default()) {
                (Outcome::Applied, (1, 0))
                | (Outcome::Pending, (0, 1))
                | (Outcome::Lost, (0, 0)) => {}
                (Outcome::Unknown, (0 | 1, 0)) if log.nameless() > 0 || may_be_erased(key) => {
                    unknown += 1
                }
                (_, times) => {
                    return Err(format!("{key} is {outcome:?}; taken, waiting: {times:?}"));
                }
            }
        }
        for &(key, _) in log.earlier.iter().rev().take(REMEMBERED_COMMANDS) {
            let Some((receipt, _)) = log.receipt(key, self.player.tick) else { continue };
            if times.get(&key) == Some(&(1, 0)) && !self.shown.contains(&(receipt.tick, key)) {
                return Err(format!("{key} would be given {receipt:?}, which never showed it"));
            }
        }
        let mut bytes = Vec::new();
        CommandLog::write(&mut bytes, log);
        assert_eq!(CommandLog::read(&mut Reader::new(&bytes)).as_ref(), Ok(log));
        assert!(log.is_plausible());
        Ok(unknown)
    }

    fn new(seed: u64, burst: usize, keeps_only_latest: bool) -> World {
        World { random: seed << 32, cluster_id: 1, burst, keeps_only_latest, ..World::default() }
    }

    /// Returns how many answers were unknown.
    fn run(&mut self, steps: u32) -> usize {
        let seed = self.random >> 32;
        let step = |step| {
            self.act();
            self.check().unwrap_or_else(|why| panic!("seed {seed}, step {step}: command {why}"))
        };
        (0..steps).map(step).sum()
    }

    /// An older build began the player in two clusters. The first one's backup is restored into the
    /// second, whose backend has only that cluster's receipts.
    fn restore_another_old_history(&mut self) {
        for _ in 0..2 {
            self.copies = vec![std::mem::take(&mut self.player)];
            self.receipts.clear();
            for _ in 0..=self.below(4) {
                let count = [1, self.burst][self.below(2)];
                self.send_new(count);
                let steps = self.below(2) as u64 * RECENT_TICKS + 1;
                self.play(steps);
            }
            let pending = self.below(2);
            self.send_new(pending);
            self.player.log.lineage = Lineage(0);
            self.player.log.fingerprints.clear();
        }
        self.receipts.values_mut().flatten().for_each(|(_, lineage)| *lineage = Lineage(0));
        let backup = self.copies.remove(0);
        self.restore(backup);
    }
}

#[test]
fn an_applied_command_is_in_the_state_exactly_once_and_a_lost_one_is_not() {
    for seed in 0..400 {
        assert_eq!(World::new(seed, REMEMBERED_COMMANDS, false).run(80), 0, "seed {seed}");
    }
}

#[test]
fn the_latest_receipt_alone_gets_no_false_answer_and_seldom_an_unknown_one() {
    let has_unknown = |seed: &u64| World::new(*seed, REMEMBERED_COMMANDS, true).run(80) > 0;
    assert!((0..400).filter(has_unknown).count() <= 4);
}

#[test]
fn no_answer_is_false_once_commands_have_become_nameless() {
    let burst = REMEMBERED_COMMANDS + MAX_FINGERPRINTS;
    for seed in 0..30 {
        World::new(seed, burst, true).run(80);
        assert_eq!(World::new(seed, burst, false).run(80), 0, "seed {seed}, with every receipt");
    }
}

#[test]
fn no_answer_is_false_once_the_lists_of_keys_are_full() {
    for seed in 0..6 {
        World::new(seed, MAX_KEPT_KEYS * 2 / 3, seed % 2 == 0).run(60);
    }
}

#[test]
fn no_answer_is_false_once_restarts_have_filled_the_list_of_carried_keys() {
    for (seed, restarts_as_before) in (0..6).flat_map(|it| [(it, false), (it, true)]) {
        let world = World::new(seed, MAX_KEPT_KEYS * 2 / 3, seed % 2 == 0);
        World { restarts_often: true, restarts_as_before, ..world }.run(60);
    }
}

#[test]
fn no_answer_is_false_after_a_restore_has_joined_two_histories_without_a_lineage() {
    for seed in 0..400 {
        let mut world = World::new(seed, REMEMBERED_COMMANDS, seed % 2 == 0);
        world.restore_another_old_history();
        world.check().unwrap_or_else(|why| panic!("seed {seed}: command {why}"));
        world.run(20);
    }
}

/// The first backup has no applied command, so it does not bar the second.
#[test]
fn a_command_that_two_imports_in_one_era_have_dropped_is_not_called_applied() {
    let mut world = World::new(0, REMEMBERED_COMMANDS + MAX_FINGERPRINTS, true);
    let forget_all = |world: &mut World| {
        for count in [world.burst, 1] {
            world.send_new(count);
            world.play(RECENT_TICKS + 1);
        }
    };
    world.send_new(1);
    let foreign = std::mem::take(&mut world.player);
    world.cluster_id += 1;
    forget_all(&mut world);
    let own = std::mem::take(&mut world.player);
    world.receipts.clear();
    world.begin_era();
    world.send_new(1);
    world.begin_era();
    world.send(world.next_key);
    for mut backup in [foreign, own] {
        backup.log.leave_era(backup.tick);
        let Player { tick, log, state, .. } = &mut world.player;
        assert!(!log.has_other_history(*tick, tick.era(), &backup.log));
        (*log, *state, *tick) = (log.restored(*tick, &backup.log), backup.state, *tick + 1);
    }
    forget_all(&mut world);
    world.check().unwrap();
}
