//! The last scene of a run: one fault alone, under which more is owed than that nothing is lost.
//!
//! The backend puts numbered doors here with no `if_revision`, so only a deadline keeps them in order.

use std::rc::Rc;
use std::time::Duration;

use futures::future::{join, join_all};
use surefoot_facts::{Answer, Edit, Mirror, Value, receipts};
use surefoot_game::Region;
use surefoot_node::facts::Facts;
use surefoot_node::facts_head::Tip;
use surefoot_node::map::ServerId;

use super::judge::Verdict;
use super::store::NAMES_IN_A_TRANSACTION;
use super::{Scene, end_of};

/// A server that has been paused hears the others' clocks within this.
const VOTES_WITHIN_MS: u64 = 600;
/// What a change that is dated 500 ms ahead can spare, at a round trip of 250 ms.
const WARNED_WITHIN: Duration = Duration::from_millis(180);

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

fn place(door: usize) -> [i64; 3] {
    [door as i64 * 100_000, 0, 1_000_000]
}

fn put(door: usize, value: u8) -> Vec<Edit> {
    let (region, bytes) = (Region::around(place(door), 10), vec![value; 4]);
    let value = Some(Value { region, game_version: 1, bytes });
    vec![Edit { name: format!("door {door}"), value, if_revision: None, may_crowd: false }]
}

fn first_door(mirror: &Mirror) -> Option<u8> {
    mirror.get("door 0").map(|(_, it)| it.bytes[0])
}

fn owed(is_kept: bool, bug: &'static str, detail: impl std::fmt::Debug) -> Verdict {
    is_kept.then_some(()).ok_or_else(|| (bug, format!("{detail:?}")))
}

impl Scene {
    pub async fn put_on_trial(self: &Rc<Self>) -> Verdict {
        self.settle().await?;
        self.must_put(self.any_server(), 1).await?;
        let trial = self.rng.borrow_mut().within(0..10);
        match trial {
            0 => self.pause_with_a_change().await,
            1 => self.slow_disks_down().await,
            2 => self.cut_writer_from_shard_zero().await,
            3 => self.read_with_broken_disks().await,
            4 => self.thaw_with_deposed_primary().await,
            5 => self.repeat_an_acceptance().await,
            6 => self.put_as_shard_zero_dies().await,
            7 => self.start_with_a_later_note().await,
            8 => self.start_in_doubt().await,
            _ => self.start_on_a_torn_store().await,
        }
    }

    async fn put(&self, server: ServerId, edits: Vec<Edit>, life: Duration) -> Option<Answer<()>> {
        let deadline = self.unix_ms() + life.as_millis() as u64;
        self.ask(server, async move |it| {
            it.host.deadline_unix_ms.set(Some(deadline));
            it.change(edits).await.map(drop)
        })
        .await
    }

    pub async fn must_put(&self, server: ServerId, value: u8) -> Verdict {
        for _ in 0..5 {
            if let Some(Ok(())) = self.put(server, put(0, value), millis(13_000)).await {
                return Ok(());
            }
            self.tasks.sleep(millis(500)).await;
        }
        Err(("a stall", format!("server {} puts no door", server.0)))
    }

    pub async fn door_at(&self, server: ServerId) -> Option<u8> {
        self.ask(server, async |it| it.read(first_door).await).await?.ok()?
    }

    pub fn two_servers(&self) -> (ServerId, ServerId) {
        let one = self.any_server();
        (one, ServerId((one.0 + 1) % self.ids().len() as u16))
    }

    /// A hypervisor stops the machine's clocks too, just before a change reaches it or just after.
    async fn pause_with_a_change(&self) -> Verdict {
        let ((paused, other), span) = (self.two_servers(), millis(8_000));
        let meanwhile = async {
            if self.rng.borrow_mut().chance(0.5) {
                self.travel().await;
            }
            let voted_at = self.now() + span + self.rng.borrow_mut().millis(0..=VOTES_WITHIN_MS);
            self.tasks.pause(paused, span);
            self.server(paused).pause = (span, voted_at);
            self.tasks.sleep(millis(4_000)).await;
            self.must_put(other, 3).await
        };
        let (later, late) = join(meanwhile, self.put(paused, put(0, 2), millis(2_000))).await;
        later?;
        let door = self.door_at(other).await;
        owed(door == Some(3), "paused-server-undoes-fact", (door, late))
    }

    /// Sends a change of another door every 50 ms, and several at once, through each server in turn.
    async fn all_are_confirmed(&self, servers: &[ServerId], bug: &'static str) -> Verdict {
        let change = async |door: usize| {
            self.tasks.sleep(millis(50 * door.saturating_sub(5) as u64)).await;
            self.put(servers[door % servers.len()], put(door, 1), millis(13_000)).await
        };
        let answers = join_all((1..60).map(change)).await;
        let failed = answers.iter().find(|it| !matches!(it, Some(Ok(()))));
        owed(failed.is_none(), bug, failed)
    }

    async fn slow_disks_down(&self) -> Verdict {
        let write = self.rng.borrow_mut().millis(100..=250);
        self.ids().into_iter().for_each(|it| self.server(it).disk_queue.0 = write);
        self.all_are_confirmed(&self.ids(), "slow-notes-stop-facts").await
    }

    async fn cut_writer_from_shard_zero(&self) -> Verdict {
        let (writer, leader) = (ServerId(0), ServerId(1));
        self.shard.borrow_mut().leader = Some(leader);
        self.cuts.borrow_mut().push((end_of(writer), end_of(leader)));
        self.tasks.sleep(millis(1_000)).await;
        self.all_are_confirmed(&self.ids()[2..], "writer-lacks-shard-zero").await
    }

    async fn read_with_broken_disks(&self) -> Verdict {
        self.ids().into_iter().for_each(|it| self.server(it).disk_failures += 1);
        let answer = self.put(self.any_server(), put(0, 2), millis(13_000)).await;
        let door = self.door_at(self.any_server()).await;
        owed(
            matches!(answer, Some(Err(_))) && door != Some(2),
            "read-shows-unconfirmed-fact",
            answer,
        )
    }

    /// A server and the store's primary are frozen together, and a standby takes over.
    async fn thaw_with_deposed_primary(&self) -> Verdict {
        let (frozen, other) = self.two_servers();
        self.door_at(frozen).await;
        self.tasks.pause(frozen, millis(8_000));
        let old = self.store.borrow().log.clone();
        self.store.borrow_mut().fork = Some((end_of(frozen), old));
        self.store.borrow_mut().is_fork_deposed = true;
        self.restart_store(None).await;
        self.tasks.sleep(millis(1_000)).await;
        self.must_put(other, 2).await?;
        let door = self.door_at(frozen).await;
        owed(door != Some(1), "thawed-zone-gives-old-facts", door)
    }

    async fn repeat_an_acceptance(self: &Rc<Self>) -> Verdict {
        let server = self.any_server();
        let accept =
            || self.ask(server, async |it| it.accept_loss(vec![receipts::receipt(&[7; 32])]).await);
        let first = accept().await;
        owed(matches!(first, Some(Ok(_))), "a stall", first)?;
        let copy = self.store.borrow().log.clone();
        self.must_put(server, 2).await?;
        self.ids().into_iter().for_each(|it| self.end(it));
        self.restart_store(Some(copy)).await;
        join_all(self.ids().into_iter().map(|it| self.start(it))).await;
        self.tasks.sleep(millis(3_000)).await;
        let repeat = accept().await;
        let door = self.door_at(server).await;
        owed(door.is_none(), "repeat-accepts-later-loss", (door, repeat))
    }

    async fn put_as_shard_zero_dies(&self) -> Verdict {
        let leader = self.shard.borrow().leader.expect("a change has just been confirmed");
        self.tasks.sleep(millis(500)).await;
        self.crash(leader);
        let others = Vec::from_iter(self.ids().into_iter().filter(|it| *it != leader));
        let look = async {
            // The store is read, written, and read by the others, each of which may be in the middle of a read.
            let ways = Duration::from_micros(10 * self.plan.slowest_way_us);
            self.tasks.sleep(WARNED_WITHIN + ways).await;
            let has_it = |it: &Facts| it.near(place(0)).any(|it| it.bytes[0] == 2);
            others.iter().find(|id| {
                let server = self.server(**id);
                let forecast =
                    server.forecast.as_ref().filter(|it| self.now() - it.0 < millis(100));
                !server.published.iter().chain(forecast.map(|it| &it.1)).any(|it| has_it(it))
            })
        };
        let (_, unaware) = join(self.put(others[0], put(0, 2), millis(13_000)), look).await;
        owed(unaware.is_none(), "door-waits-for-failover", unaware)
    }

    /// The servers that give their workers no facts.
    fn factless(&self) -> Vec<ServerId> {
        self.ids().into_iter().filter(|it| self.server(*it).published.is_none()).collect()
    }

    async fn accept_and_go_on(&self, bug: &'static str) -> Verdict {
        let answer = self.ask(self.any_server(), async |it| it.accept_loss(vec![]).await).await;
        owed(matches!(answer, Some(Ok(_))), bug, answer)?;
        self.must_put(self.any_server(), 3).await?;
        self.tasks.sleep(millis(1_000)).await;
        owed(self.factless().is_empty(), bug, self.factless())
    }

    /// A server and the store die just after that server alone has noted a change.
    async fn start_with_a_later_note(self: &Rc<Self>) -> Verdict {
        let server = self.any_server();
        self.tasks.sleep(millis(500)).await;
        let held = self.server(server).has_held().expect("a change has just been confirmed");
        self.store.borrow_mut().outages += 1;
        self.end(server);
        self.server(server).noted = Some(Tip { position: held.position + 1, ..held });
        self.start(server).await;
        self.tasks.sleep(millis(4_000)).await;
        owed(self.factless().is_empty(), "noted-server-serves-nobody", self.factless())
    }

    /// Everything crashes during a change, and too few disks can say that the store has lost nothing.
    async fn start_in_doubt(self: &Rc<Self>) -> Verdict {
        let bug = "doubt-frees-factless-steps";
        self.ids().into_iter().for_each(|it| self.server(it).disk_failures += 1);
        self.put(self.any_server(), put(0, 2), millis(13_000)).await;
        for id in self.ids() {
            self.crash(id);
            self.server(id).disk_failures -= 1;
            self.server(id).noted.take_if(|_| id.0 < 2);
        }
        self.restart_store(None).await;
        join_all(self.ids().into_iter().map(|it| self.start(it))).await;
        self.salvage_shard();
        self.tasks.sleep(millis(4_000)).await;
        let freed = self.ids().into_iter().find(|it| self.server(*it).steps_without_facts);
        owed(freed.is_none(), bug, freed)?;
        self.accept_and_go_on(bug).await
    }

    /// The store has gone back, and the merge that should mend it ends after one transaction.
    async fn start_on_a_torn_store(self: &Rc<Self>) -> Verdict {
        let (bug, copy) = ("torn-facts-stop-world", self.store.borrow().log.clone());
        let doors = (1..=2 * NAMES_IN_A_TRANSACTION).flat_map(|door| put(door, 1)).collect();
        let answer = self.put(self.any_server(), doors, millis(13_000)).await;
        owed(matches!(answer, Some(Ok(()))), "a stall", answer)?;
        self.ids().into_iter().for_each(|it| self.end(it));
        let mut later = self.store.borrow().log.mirror();
        self.restart_store(Some(copy)).await;
        self.store.borrow().log.catch_up(&mut later);
        let first = later.replacement(1, NAMES_IN_A_TRANSACTION).remove(0);
        assert!(self.store.borrow_mut().log.append(first));
        join_all(self.ids().into_iter().map(|it| self.start(it))).await;
        self.tasks.sleep(millis(5_000)).await;
        let waiting = self.ids().into_iter().find(|it| !self.server(*it).steps_without_facts);
        owed(waiting.is_none(), bug, waiting)?;
        self.accept_and_go_on(bug).await
    }
}
