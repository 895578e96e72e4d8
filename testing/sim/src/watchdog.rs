//! What becomes of a server whose worker is stuck in the game's code, and of the players whom a
//! build with other rules could not replay.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use surefoot_game::Playtest;
use surefoot_node::admin::Request;
use surefoot_node::map::Peer;

use crate::fault::{Act, Found};
use crate::world::{Event, World};

const LOOK_AGAIN: Duration = Duration::from_millis(10);

impl<G: Playtest> World<G> {
    /// Reports the player, seals the disks and ends the server, which is soon started again.
    pub fn end_stuck_server(&mut self, stuck: Peer) {
        let (now, id) = (self.now, stuck.worker.server);
        let Some(process) = self.servers[usize::from(id.0)].running(stuck) else { return };
        if process.paused_until > now || !self.reaches_coordinator(id) {
            return self.after(LOOK_AGAIN, Event::Watchdog(stuck));
        }
        let thread = &process.threads[usize::from(stuck.worker.index)];
        let incident = thread.stuck.as_ref().expect("a worker stays stuck").incident.clone();
        let session = incident.session;
        let report = self.coordinator.report_crash(thread.worker.guard().last_report(), incident);
        self.log(format!("  server {} ends for player {session}", id.0));
        self.outcome.servers_poisoned += u64::from(report.is_some());
        self.outcome.fresh_starts += u64::from(report.is_none());
        report.iter().for_each(|news| self.publish(news));
        let threads = self.end_process(id).expect("it was running").threads;
        let batches = threads.into_iter().map(|thread| match thread.stuck {
            Some(stuck) => stuck.last_batch,
            None => thread.worker.unwritten().seal(),
        });
        self.close_disks(id, batches.map(|batch| vec![batch]).collect());
        self.referee.fault_struck(now);
        // One that was not the first to report starts afresh by itself.
        let restarts_after = self.rng.any_scale_millis(8..=if report.is_some() { 512 } else { 64 });
        self.after(restarts_after, Event::Act(Act::Start(id, Found::Kept)));
    }

    /// Called at each inspection. Once the faults are over, an operator replaces the build that has
    /// other rules, and releases those whom it may have quarantined.
    pub fn replace_other_rules(&mut self) {
        let Some((_, rules)) = self.other_rules.clone().filter(|_| self.now > self.nemesis.ends_at)
        else {
            return;
        };
        rules.is_replaced.store(true, Relaxed);
        for &session in &rules.struck.lock().expect("nothing panics under this lock").clone() {
            let release = Request::Release { session, drop_commands: false };
            self.ask(self.cluster.shard_of(session), release, None);
        }
    }

    /// How many players may rightly have been quarantined for no bug of their own.
    pub fn players_replayed_wrongly(&self) -> u64 {
        let rules = self.other_rules.iter().map(|(_, rules)| rules);
        rules.flat_map(|it| it.struck.lock()).map(|struck| struck.len() as u64).sum()
    }
}
