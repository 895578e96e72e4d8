//! The trial of a patch: real clients play and a backend sends commands, while `surefoot patch` moves
//! a real cluster to another version, perhaps through a fault. Then every player is judged by P1.

mod backend;
mod crowd;
mod judge;
mod operator;

use std::path::PathBuf;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Error, Result};
use surefoot_game::{Loaded, Playtest, SessionId};
use surefoot_load::OfflinePlayers;
use surefoot_net::thread::{allowed_cores, pin_to_cores};
use surefoot_server::AdminClient;

use self::crowd::Crowd;
use self::judge::Evidence;
use self::operator::{Fault, Moment, Operator};
use crate::cli::{self, Coordinator};
use crate::cores::Cores;
use crate::generator::Way;
use crate::rig::{Blueprint, Medium, Rig, Sandbox};
use crate::trial::offline::Offline;
use crate::trial::until_ready;
use crate::{rig, wait};

const FAILING: (SessionId, SessionId) = (SessionId(3), SessionId(4));
const PLAY_FOR: Duration = Duration::from_secs(6);
const JOIN_WITHIN: Duration = Duration::from_secs(120);
const RETURN_WITHIN: Duration = Duration::from_secs(60);
const BACKEND_THREADS: u64 = 4;

/// Patches a cluster under load, and checks that every player comes along.
#[derive(clap::Parser)]
pub struct Options {
    /// How many players are online
    #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(10..))]
    sessions: u32,
    /// How many packets each sends in a second
    #[arg(long, default_value_t = 100)]
    send_hz: u32,
    /// What fails, for three seconds
    #[arg(long, value_enum, requires = "at")]
    fault: Option<Fault>,
    /// When it fails
    #[arg(long, value_enum, requires = "fault")]
    at: Option<Moment>,
    /// Have the migration panic on one player, and loop on another
    #[arg(long)]
    failing: bool,
    /// Fail unless 99% of the clients play again within so many seconds
    #[arg(long)]
    limit_s: Option<f64>,
    /// Write the findings there, as JSON
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
    #[command(flatten)]
    cluster: cli::Cluster,
}

pub fn run<Old: Playtest, New: Playtest>(
    options: &Options,
    level: fn(Option<(SessionId, SessionId)>) -> Vec<u8>,
) -> Result<bool> {
    let sandbox = Sandbox::enter()?;
    wait::catch_signals()?;
    let cli::Cluster { fleet, coordinator, .. } = &options.cluster;
    let demand = fleet.demand(0, options.sessions);
    let mut blueprint = Blueprint {
        options: options.cluster.clone(),
        coordinator: coordinator.unwrap_or(Coordinator::Etcd),
        cores: Cores::divide(&allowed_cores()?, demand),
        medium: Medium::Directory,
        clock_library: None,
        shaped: Vec::new(),
        world: None,
    };
    let new_program = rig::program(None)?;
    blueprint.options.server_program.get_or_insert(new_program.with_file_name("surefoot"));
    let mut rig = Rig::new(&sandbox, blueprint)?;
    let outcome = conduct::<Old, New>(
        &mut rig,
        options,
        new_program,
        &level(options.failing.then_some(FAILING)),
    );
    if options.cluster.keep_logs || !outcome.as_ref().is_ok_and(|it| it.passed) {
        eprintln!("Logs are in {}.", rig.workspace.keep_logs().display());
    }
    let findings = outcome?;
    println!("{}", findings.line);
    findings.violations.iter().take(20).for_each(|it| println!("  {it}"));
    if let Some(file) = &options.report {
        std::fs::write(file, serde_json::to_vec_pretty(&findings)?)?;
    }
    Ok(findings.passed)
}

fn conduct<Old: Playtest, New: Playtest>(
    rig: &mut Rig,
    options: &Options,
    new_program: PathBuf,
    level: &[u8],
) -> Result<judge::Findings> {
    rig.start()?;
    let (first, _) = until_ready(rig)?;
    let offline = OfflinePlayers(options.cluster.offline_players);
    let offline =
        (offline.0 > 0).then(|| Offline::<Old>::import(offline, None, &first)).transpose()?;
    let status = until_ready(rig)?.1;
    let addresses = Vec::from_iter(rig.servers.iter().map(|it| it.config.admin.bind));
    let admin = AdminClient::new(&addresses, &rig.secrets.admin[0])?;
    let old = Loaded::<Old>::new(status.world_seed);
    let new = Loaded::<New>::load(status.world_seed, level).map_err(Error::msg)?;
    let operator = Operator::stage(rig, new_program, level, options.failing)?;
    rig.start_relays(&status.endpoints())?;
    let way = Way::of(&options.cluster.fleet.route, &rig.secrets, status.endpoints(), &rig.relays)?;
    let crowd = Crowd::new((old, new), &rig.secrets, (status.endpoints(), way), options.send_hz)?;
    let failing = Vec::from_iter([FAILING.0, FAILING.1].into_iter().filter(|_| options.failing));
    let (lanes, sessions) = (rig.blueprint.cores.generators.clone(), options.sessions);
    let (crowd, admin) = (&crowd, &admin);

    let evidence = std::thread::scope(|scope| {
        let count = lanes.len() as u32;
        let players = Vec::from_iter((0..).zip(&lanes).map(|(index, cores)| {
            scope.spawn(move || {
                pin_to_cores(cores)?;
                crowd.play(index, count, sessions)
            })
        }));
        let mut senders = Vec::new();
        let mut play = || {
            let are_in = || Ok((crowd.playing_old.load(Relaxed) == sessions).then_some(()));
            wait::until("every player to log in", JOIN_WITHIN, are_in)?;
            let send = |seed| scope.spawn(move || backend::send(crowd, admin, sessions, seed));
            senders.extend((0..BACKEND_THREADS).map(send));
            wait::until_instant(Instant::now() + PLAY_FOR)?;
            let transcript = operator.patch(rig, options.fault.zip(options.at))?;
            let expected = sessions - failing.len() as u32;
            let are_back = || Ok((crowd.playing_new.load(Relaxed) >= expected).then_some(()));
            // The judge names those who are not.
            wait::until("every player to return", RETURN_WITHIN, are_back).ok();
            wait::until_instant(Instant::now() + PLAY_FOR / 3).map(|()| transcript)
        };
        let transcript = play();
        crowd.is_over.store(true, Relaxed);
        let (mut visits, mut commands) = (Vec::new(), Vec::new());
        for thread in players {
            visits.extend(thread.join().ok().context("a thread failed")??);
        }
        for thread in senders {
            commands.extend(thread.join().ok().context("a thread failed")?);
        }
        let transcript = transcript
            .with_context(|| format!("the old clients are {:?}", crowd.statuses(&visits)))?;
        anyhow::Ok(Evidence { visits, commands, failing: failing.clone(), transcript })
    })?;
    let mut findings = judge::judge(crowd, admin, offline.as_ref(), &evidence)?;
    findings.violations.extend(rig.servers.iter_mut().filter_map(rig::Server::watch));
    if options.limit_s.is_some_and(|limit| findings.break_s >= limit) {
        findings.violations.push("the break was too long".into());
    }
    findings.passed = findings.violations.is_empty();
    Ok(findings)
}
