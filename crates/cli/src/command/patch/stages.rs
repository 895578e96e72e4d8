//! The stages of a patch: check, close, settle, switch, open.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use reqwest::StatusCode;
use surefoot_coordinator::{ClusterRecord, Stage, Witness};
use surefoot_game::Identity;
use surefoot_node::incident::Call;
use surefoot_node::map::{Member, ServerId};
use surefoot_server::founding::check_order;
use surefoot_server::http::patch::Progress;
use surefoot_server::process::staging::{NoCoordinator, Release};

use super::dry_run::Findings;
use super::fleet::{Fleet, Round};
use super::store;
use crate::AdminError;
use crate::api::Incident;
use crate::command::say;

const ASK_EVERY: Duration = Duration::from_millis(25);
const REPORT_EVERY: Duration = Duration::from_secs(1);
/// No failover takes this long.
pub const SERVED_WITHIN: Duration = Duration::from_secs(5);
/// A crash report stays in the coordinator for good.
const MAX_REPORTS: usize = 256;
const RUN_AGAIN: &str = "the world may be closed. Run `patch` again: from this build to go on, or \
    from the old one to go back";
const IF_STALLED: &str = "If `status` calls shards stalled, start their servers, and make room on \
    their disks. If that is not enough, run `surefoot resume` before `patch`";

/// See the flags of the same names.
#[derive(Clone, Copy, Default)]
pub struct Choices {
    pub dry_run: bool,
    pub quarantine: bool,
    pub unstaged: bool,
    pub keep_closed: bool,
    pub earlier_world: bool,
    pub wait: Duration,
}

struct Run<'a> {
    fleet: &'a Fleet<'a>,
    ours: &'a Release,
    choices: Choices,
    /// As this run last wrote or read it.
    record: ClusterRecord,
    witness: Option<Witness>,
    closed_at: Instant,
    /// The servers that have answered this run at any time.
    answered: BTreeSet<ServerId>,
    /// The servers on which this release could start.
    rehearsed: BTreeSet<ServerId>,
}

/// `try_players` makes the dry run, and is told whether any may be online. `close_facts` is called once
/// the world is closed, and fails if this build cannot take the facts as they then are.
pub fn run(
    fleet: &Fleet,
    ours: &Release,
    choices: Choices,
    try_players: &dyn Fn(bool) -> Result<Findings>,
    close_facts: &dyn Fn() -> Result<()>,
) -> Result<()> {
    let record = fleet.record()?;
    let mut run = Run {
        fleet,
        ours,
        choices,
        record,
        witness: None,
        closed_at: Instant::now(),
        answered: BTreeSet::new(),
        rehearsed: BTreeSet::new(),
    };
    let is_running = run.is_running();
    if is_running && *run.record.stage() == Stage::Open && !choices.dry_run {
        run.close_plan()?;
        return say("The cluster runs this build already, and the world is open.");
    }
    let is_checked = is_running || *run.record.stage() == Stage::ClosedFor(ours.name());
    if choices.dry_run || !is_checked {
        run.check(try_players).context("nothing was done")?;
    }
    if choices.dry_run {
        return say("This build could take every player. Nothing was done.");
    }
    if !is_running {
        run.await_readiness().context("the world stays open")?;
        run.switch(close_facts)?;
    }
    run.open().context(RUN_AGAIN)
}

impl Run<'_> {
    /// Whether no switch is needed. `admit_build` may have put another build on a server since the last.
    fn is_running(&self) -> bool {
        let (coordinator, Release { build, game }) = (&self.fleet.coordinator, self.ours);
        let is_admitted = |it: &str| coordinator.has_admitted(&self.record, it);
        let mut builds =
            self.fleet.members().into_iter().filter_map(|it| coordinator.build_of(it.id));
        self.record.cluster.game == *game
            && is_admitted(build)
            && builds.all(|it| it == *build || !is_admitted(&it))
            && (*self.record.stage() != Stage::Open
                || coordinator.named_build(&self.record) == *build)
    }

    fn check(&mut self, try_players: &dyn Fn(bool) -> Result<Findings>) -> Result<()> {
        let (old, new) = (self.record.last_played(), self.ours.game);
        let (ours, theirs) = (self.fleet.config.cluster.world_seed, self.record.cluster.world_seed);
        ensure!(
            ours == theirs,
            "cluster.world_seed is {ours}, but the cluster was made with {theirs}"
        );
        check_order(&old, &new)?;
        say(&format!("Release {}: {}.", self.ours.name(), changes(&old, &new)))?;
        let is_open = *self.record.stage() == Stage::Open;
        if is_open {
            let patches = self.record.patches();
            self.wait_for("served", SERVED_WITHIN, |round| round.served(patches))?;
        }
        if !self.choices.dry_run {
            self.check_servers()?;
        }
        self.await_store()?;
        self.check_world()?;
        if is_open {
            self.check_replays()?;
        } else if !self.choices.dry_run
            && self.fleet.coordinator.was_last_open(&self.record, &self.ours.build, new)
        {
            // Nothing has changed since this build ran, and the way back must depend on nothing.
            return Ok(());
        }
        let findings = try_players(is_open)?;
        say(&findings.describe())?;
        let failed = findings.failures.len();
        ensure!(
            failed == 0 || (self.choices.quarantine && !self.choices.dry_run),
            "this build fails on {failed} players: mend it, or add --quarantine to patch without them"
        );
        if self.choices.dry_run { Ok(()) } else { self.plan_quarantine(findings) }
    }

    fn check_servers(&mut self) -> Result<()> {
        let (round, name) = (self.fleet.ask_all(), self.ours.name());
        let Round { answers, silent, .. } = &round;
        for (server, why) in silent {
            say(&format!(
                "Server {} does not answer, and will follow when it starts: {why}",
                server.0
            ))?;
        }
        answers.keys().filter(|it| !round.takes_part(**it)).try_for_each(|it| say_cut_off(*it))?;
        self.check_staged(answers.values())?;
        let is_old =
            |it: &String| *it != name && Release::named(it, self.record.last_played()).is_some();
        let is_open = *self.record.stage() == Stage::Open;
        if is_open && !answers.values().all(|it| it.staged.iter().any(is_old)) {
            say("The old build is not staged on every server. To go back, run its `stage` first.")?;
        }
        self.rehearse(&round).map(drop)
    }

    fn check_staged<'a>(&self, servers: impl Iterator<Item = &'a Progress>) -> Result<()> {
        let lacking = servers.filter(|it| !it.staged.contains(&self.ours.name()));
        let lacking = Vec::from_iter(lacking.map(|it| it.server.0.to_string())).join(", ");
        ensure!(
            lacking.is_empty() || self.choices.unstaged,
            "this release is not staged on servers {lacking}: run this build's `stage` there, with \
             the same world file"
        );
        Ok(())
    }

    /// Rehearses this release on each server that would switch to it, unless that has passed already.
    /// Returns whether any has passed now.
    fn rehearse(&mut self, round: &Round) -> Result<bool> {
        let (name, passed_before) = (self.ours.name(), self.rehearsed.len());
        let due = self.fleet.members_in(round, |it| {
            it.staged.contains(&name)
                && round.takes_part(it.server)
                && !self.rehearsed.contains(&it.server)
        });
        for (&Member { id, .. }, outcome) in due.iter().zip(self.fleet.rehearse(&name, &due)) {
            match outcome {
                Ok(true) => _ = self.rehearsed.insert(id),
                Ok(false) => {
                    say(&format!("Server {} has gone, and will follow when it starts.", id.0))?;
                }
                // A server that had only just been cut off knows that by now. If it has the
                // coordinator, the fault is the release's.
                Err(why) if why.is::<NoCoordinator>() && !self.fleet.ask_all().takes_part(id) => {
                    say_cut_off(id)?;
                }
                Err(why) => bail!("this release could not start on server {}: {why:#}", id.0),
            }
        }
        Ok(self.rehearsed.len() > passed_before)
    }

    /// A dry run can take minutes, in which servers come and go. So can the rehearsal on one that has come.
    fn await_readiness(&mut self) -> Result<()> {
        while *self.record.stage() == Stage::Open {
            self.await_store()?;
            self.await_coordinator()?;
            let round = self.fleet.ask_all();
            self.check_staged(round.answers.values().filter(|it| round.takes_part(it.server)))?;
            if !self.rehearse(&round)? {
                break;
            }
        }
        Ok(())
    }

    fn await_coordinator(&self) -> Result<()> {
        self.fleet.retry(SERVED_WITHIN, || match self.fleet.ask_all().without_coordinator() {
            Some(server) => {
                bail!("server {} cannot use the coordinator: mend that, or stop it", server.0)
            }
            None => Ok(()),
        })
    }

    /// A patch does not rewrite the configuration, which may therefore still name the world before it.
    fn check_world(&self) -> Result<()> {
        let ours = self.ours.game.world;
        if self.choices.earlier_world
            || [self.record.last_played().world, self.record.cluster.game.world].contains(&ours)
        {
            return Ok(());
        }
        ensure!(
            ours != self.record.as_founded().game.world
                && store::former_games(self.fleet)?.iter().all(|it| it.world != ours),
            "the configuration gives a world that a patch has replaced. Name the present one with \
             --world, or add --earlier-world to go back"
        );
        Ok(())
    }

    /// Such a player's replicas can never be settled, so the world would close in vain.
    fn check_replays(&self) -> Result<()> {
        let client = self.fleet.client()?;
        let mut unreplayed = Vec::new();
        for Incident { session, call, inputs, .. } in client.quarantine()? {
            if (call == Call::Replay || !inputs.is_empty())
                && let Err(AdminError::Refused(StatusCode::CONFLICT, why)) =
                    client.players(&[session])
                && why.contains("replay")
            {
                unreplayed.push(session.to_string());
            }
        }
        ensure!(
            unreplayed.is_empty(),
            "the saved steps of players {} do not replay, and no other build could take them over. \
             Run `surefoot release` for each first, with --accept-loss if need be",
            unreplayed.join(", ")
        );
        Ok(())
    }

    /// A leader quarantines a player whose migration fails when it meets that. The others get crash
    /// reports, but only as the world opens, since the patch may yet be taken back.
    fn plan_quarantine(&self, findings: Findings) -> Result<()> {
        let planned = findings.failures.into_iter().filter(|it| !it.is_left_to_leader);
        let mut planned = Vec::from_iter(planned.map(|it| it.incident));
        // By this the way back tells them from those who were held already, for the same failure.
        // `save-disks` brings those of an earlier cluster, which counted its own patches.
        let (patch, cluster) = (self.record.patches() + 1, self.record.cluster.id);
        for it in &mut planned {
            it.message = format!("at patch {patch} of cluster {cluster}: {}", it.message);
        }
        ensure!(
            planned.len() <= MAX_REPORTS,
            "so many players can be quarantined only by a migration: raise the game's version"
        );
        self.fleet.coordinator.plan_quarantine(&self.ours.name(), &planned)
    }

    fn quarantine_as_planned(&self) -> Result<()> {
        let (coordinator, name) = (&self.fleet.coordinator, self.ours.name());
        let (planned_for, planned) = coordinator.planned_quarantine()?;
        if planned_for != name || planned.is_empty() {
            return Ok(());
        }
        for incident in &planned {
            let last = coordinator.read(|map| map.last_report);
            coordinator.report_crash(ServerId(u16::MAX), last, incident)?;
        }
        Ok(())
    }

    /// For an open world. Another release's patch may have been cut short between its reports and its opening.
    fn close_plan(&self) -> Result<()> {
        let (coordinator, name) = (&self.fleet.coordinator, self.ours.name());
        let (planned_for, planned) = coordinator.planned_quarantine()?;
        if planned.is_empty() {
            return Ok(());
        } else if planned_for != name {
            let client = self.fleet.client()?;
            for held in self.fleet.retry(SERVED_WITHIN, || Ok(client.quarantine()?))? {
                let failure = (held.session, held.call, &held.message);
                if planned.iter().any(|it| (it.session, it.call, &it.message) == failure) {
                    client.release(held.session, Default::default())?;
                }
            }
        }
        coordinator.plan_quarantine(&name, &[])
    }

    fn switch(&mut self, close_facts: &dyn Fn() -> Result<()>) -> Result<()> {
        // A build that has never been open has left the disks as settled as it found them.
        if !self.record.has_switched() {
            self.closed_at = Instant::now();
            self.write(Stage::ClosedFor(self.ours.name()), false).context(RUN_AGAIN)?;
            self.report("The world is closed, and clients are being told.")?;
            if let Err(why) = close_facts().and_then(|()| self.settle()) {
                self.write(Stage::Open, false).context(RUN_AGAIN)?;
                bail!("the world is open again, on the old build: {why:#}");
            }
        }
        self.write(Stage::SwitchedFrom(self.record.last_played()), true).context(RUN_AGAIN)?;
        self.report("The servers are switching to this build.")
    }

    fn settle(&mut self) -> Result<()> {
        // A follower may answer just before the last of its leader's log arrives. So ask twice.
        for _ in 0..2 {
            self.wait_for("settled", self.choices.wait, Round::settled).context(
                "see `status`, and release any player whom `quarantine` lists for a failed replay",
            )?;
        }
        self.report("Every replica is on disk, with no step deferred.")
    }

    fn open(&mut self) -> Result<()> {
        let patches = self.record.patches();
        self.wait_for("served by this build", self.choices.wait, |round| round.served(patches))
            .map_err(|why| anyhow!("{why:#}\n{IF_STALLED}"))?;
        if self.choices.keep_closed {
            return self
                .report("This build serves every shard. Run `patch` again to open the world.");
        }
        self.fleet
            .retry(self.choices.wait, || store::name_game(self.fleet, &self.record))
            .context("cannot use the player store")?;
        if self.record.has_switched() {
            self.quarantine_as_planned()?;
        }
        self.write(Stage::Open, false)?;
        self.report("The world is open.")?;
        self.await_stragglers()?;
        self.close_plan()
    }

    /// The world opens as soon as every shard is served. But the operator's next command may ask any server.
    fn await_stragglers(&mut self) -> Result<()> {
        let (fleet, patches) = (self.fleet, self.record.patches());
        let serves = |member: &Member| {
            let status = fleet.client_of(member).and_then(|it| Ok(it.status()?));
            status.is_ok_and(|it| it.patches == patches && !it.patching && it.is_served())
        };
        let mut late = fleet.members();
        late.retain(|it| self.answered.contains(&it.id));
        let waited = fleet.retry(SERVED_WITHIN, || {
            late.retain(|it| !serves(it));
            let ids = Vec::from_iter(late.iter().map(|it| it.id.0.to_string())).join(", ");
            ensure!(late.is_empty(), "Servers {ids} do not serve it yet: see `status`.");
            Ok(())
        });
        waited.or_else(|why| self.report(&why.to_string()))
    }

    /// Nobody who is logged out could come back without the store, and a dry run needs all of it.
    fn await_store(&self) -> Result<()> {
        if *self.record.stage() != Stage::Open {
            return Ok(());
        }
        let limit = if self.choices.dry_run { SERVED_WITHIN } else { self.choices.wait };
        store::check_ready(self.fleet).or_else(|why| {
            say(&format!("Waiting for the player store: {why:#}."))?;
            self.fleet
                .retry(limit, || store::check_ready(self.fleet))
                .context("cannot use the player store")
        })
    }

    fn write(&mut self, stage: Stage, switches: bool) -> Result<()> {
        let to = switches.then_some((&*self.ours.build, self.ours.game));
        self.record = self.fleet.coordinator.advance_patch(&self.record, stage, to)?;
        Ok(())
    }

    /// Waits until `count` finds all the shards to be `what`.
    fn wait_for(
        &mut self,
        what: &str,
        limit: Duration,
        count: impl Fn(&Round) -> usize,
    ) -> Result<()> {
        let (began, shards) = (Instant::now(), usize::from(self.record.cluster.shards));
        let mut reported_at = began;
        loop {
            let (witness, round) = (self.fleet.coordinator.witness(), self.fleet.ask_all());
            ensure!(self.fleet.record()? == self.record, "another `patch` is running");
            if round.vouches_for(&self.record) && *self.record.stage() != Stage::Open {
                self.witness = Some(witness);
            }
            self.witness.iter().for_each(Witness::answer);
            self.answered.extend(round.answers.keys());
            let done = count(&round);
            if done == shards {
                return Ok(());
            }
            self.fleet.check_not_stopped()?;
            let progress = format!("{done} of {shards} shards are {what}");
            if began.elapsed() > limit {
                let silent =
                    round.silent.iter().map(|(id, why)| format!("\n  server {}: {why}", id.0));
                bail!("only {progress}{}", String::from_iter(silent));
            } else if reported_at.elapsed() > REPORT_EVERY {
                reported_at = Instant::now();
                self.report(&format!("{progress}, and {} servers answer.", round.answers.len()))?;
            }
            std::thread::sleep(ASK_EVERY);
        }
    }

    fn report(&self, text: &str) -> Result<()> {
        say(&format!("{:5.1} s  {text}", self.closed_at.elapsed().as_secs_f64()))
    }
}

fn say_cut_off(server: ServerId) -> Result<()> {
    say(&format!(
        "Server {} cannot use the coordinator, and will follow when it can. This release has not \
         been tried there.",
        server.0
    ))
}

fn changes(old: &Identity, new: &Identity) -> String {
    // No server says which protocol it speaks to clients, so this names the new one.
    let same_game = format!(
        "the same game, so clients of protocol {} will only pause, and any others need an update",
        surefoot_wire::PROTOCOL_VERSION
    );
    let all = [
        (old.version != new.version, format!("version {} to {}", old.version, new.version)),
        (old.layout != new.layout, new.layout.to_string()),
        (old.world != new.world, "another world file".into()),
        (old.rules != new.rules, "other steps".into()),
        (old == new, same_game),
    ];
    Vec::from_iter(all.into_iter().filter_map(|(holds, text)| holds.then_some(text))).join("; ")
}
