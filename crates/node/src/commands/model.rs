//! Random orders of play, backups, restores, losses, deletions and new clusters, held against a
//! player whose state is the list of the commands that it has taken.

use std::collections::BTreeMap;

use surefoot_game::fixed::mix;
use surefoot_game::{Era, Tick};
use surefoot_wire::codec::Reader;

use super::{CommandLog, Lineage, Outcome, RECENT_TICKS, REMEMBERED_COMMANDS, Receipt};

#[derive(Clone, Default)]
struct Player {
    tick: Tick,
    log: CommandLog,
    state: Vec<u128>,
}

#[derive(Default)]
struct World {
    random: u64,
    player: Player,
    cluster_id: u64,
    last_era: Era,
    /// Each is a backup, a dump of the store, and a replica that could be salvaged.
    copies: Vec<Player>,
    /// The backend's record.
    receipts: BTreeMap<u128, Vec<(Receipt, Lineage)>>,
    next_key: u128,
}

impl World {
    fn below(&mut self, bound: usize) -> usize {
        self.random += 1;
        (mix(self.random) % bound as u64) as usize
    }

    fn act(&mut self) {
        match self.below(16) {
            0..=2 => self.send_new(1),
            3 => self.send_new(REMEMBERED_COMMANDS),
            4 => self.play(1),
            5 | 6 => {
                self.play(RECENT_TICKS + 1);
                self.send_new(1);
                self.play(1);
            }
            7 | 8 => self.copies.push(self.player.clone()),
            9 | 10 => self.restore(),
            11 => self.go_back(),
            12 | 13 => self.send_lost_again(),
            _ => match self.below(5) {
                0 => self.begin_era(),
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
            log.push(key, [0; _]);
        }
        self.receipts.entry(key).or_default().extend(log.receipt(key, *tick));
    }

    /// It also repeats some that are pending, as after a timeout.
    fn send_lost_again(&mut self) {
        for (key, outcome) in self.outcomes() {
            if outcome != Outcome::Applied && self.below(2) == 0 {
                self.send(key);
            }
        }
    }

    fn play(&mut self, steps: u64) {
        let Player { tick, log, state } = &mut self.player;
        if !log.pending.is_empty() {
            state.extend(log.pending.iter().map(|(key, _)| *key));
            log.note_applied(*tick + 1);
        }
        *tick = *tick + steps;
    }

    /// A deleted player's commands count as applied.
    fn delete(&mut self) {
        self.send_new(1);
        self.play(1);
        let Player { tick, log, .. } = &mut self.player;
        assert!(log.restored(*tick, log) == *log, "starting anew changes no command's fate");
    }

    fn begin_era(&mut self) {
        self.last_era = self.last_era.next(0);
        self.player.log.carry_pending(self.player.tick);
        self.player.tick = self.last_era.first_tick();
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

    fn restore(&mut self) {
        let mut backup = self.any_copy();
        backup.log.carry_pending(backup.tick);
        self.begin_era();
        let is_sent_meanwhile = self.below(3) == 0;
        is_sent_meanwhile.then(|| self.send_lost_again());
        let Player { tick, log, state } = &mut self.player;
        (*log, *state, *tick) = (log.restored(*tick, &backup.log), backup.state, *tick + 1);
        let again = log.restored(*tick, &backup.log);
        assert!(again.pending == log.pending && again.lost == log.lost, "a repeat changes nothing");
    }

    fn outcomes(&self) -> Vec<(u128, Outcome)> {
        let outcomes = self.player.log.outcomes();
        let judge = |(&key, receipts): (_, &Vec<_>)| {
            let mut each =
                receipts.iter().map(|&(it, lineage)| outcomes.of(key, it, Some(lineage)));
            (key, each.find(|it| *it != Outcome::Lost).unwrap_or(Outcome::Lost))
        };
        self.receipts.iter().map(judge).collect()
    }

    fn check(&self) -> Result<(), String> {
        let Player { log, state, .. } = &self.player;
        let mut times = BTreeMap::<u128, (u32, u32)>::new();
        state.iter().for_each(|key| times.entry(*key).or_default().0 += 1);
        log.pending.iter().for_each(|(key, _)| times.entry(*key).or_default().1 += 1);
        for (key, outcome) in self.outcomes() {
            match (outcome, times.get(&key).copied().unwrap_or_default()) {
                (Outcome::Applied, (1, 0))
                | (Outcome::Pending, (0, 1))
                | (Outcome::Lost, (0, 0)) => {}
                (_, times) => {
                    return Err(format!("{key} is {outcome:?}; taken, waiting: {times:?}"));
                }
            }
        }
        let mut bytes = Vec::new();
        CommandLog::write(&mut bytes, log);
        assert_eq!(CommandLog::read(&mut Reader::new(&bytes)).as_ref(), Ok(log));
        assert!(log.is_plausible());
        Ok(())
    }
}

#[test]
fn an_applied_command_is_in_the_state_exactly_once_and_a_lost_one_is_not() {
    for seed in 0..400 {
        let mut world = World { random: seed << 32, cluster_id: 1, ..World::default() };
        for step in 0..80 {
            world.act();
            world.check().unwrap_or_else(|why| panic!("seed {seed}, step {step}: command {why}"));
        }
    }
}
