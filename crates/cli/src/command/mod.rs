//! The `surefoot` command line.

mod adopt;
mod backup;
mod backup_events;
mod backup_file;
mod merge;
mod patch;
mod remote;
mod restore_facts;
mod restore_players;
mod save_disks;
mod store;
mod summary;
mod tester;
mod up;
mod up_dir;

use std::io::{self, IsTerminal, Write};
use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{Args, Parser};
use surefoot_game::SessionId;
use surefoot_node::map::ServerId;
use surefoot_node::status::{ShardHealth, StoreHealth};
use surefoot_server::game::parser;
use surefoot_server::process::build;
use surefoot_server::process::staging::NoCoordinator;
use surefoot_server::process::{Parent, Seccomp};
use surefoot_server::start;
use surefoot_server::start::{PlayersLeftBehind, Switched};
use surefoot_service::signals;

use self::remote::Remote;
use crate::api::{IssuedToken, Release, TokenRequest};
use crate::{Config, Secrets, Served, relay, view};

/// Runs the authoritative movement of every player in one world, and keeps it through crashes.
#[derive(Parser)]
#[command(name = "surefoot", version)]
enum Command {
    /// Run a small cluster on this machine until Ctrl-C
    Up(up::Up),
    /// Run one server. Exits with 4 if it stops while players may be only on the disks, and with 6
    /// if a patch switches to a release that is not staged
    Serve(Serve),
    /// Run a relay, which bundles players' packets for the servers
    Relay(relay::Relay),
    /// Run a view server, which tells each client who is near it
    View(view::View),
    /// Run a store of offline players. It is one copy, so production needs PostgreSQL
    Store(store::Store),
    /// Show the servers and shards. Exits with 3 if any shard is stalled or stays unserved, or the world is closed, and
    /// otherwise with 5 unless the player store is ready
    Status {
        /// Print JSON in place of a table
        #[arg(long)]
        json: bool,
        /// Also count the saved players on each version of the game. The store reads every row for that
        #[arg(long, conflicts_with = "json")]
        versions: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// Print a connect token
    Token {
        /// The player's ID
        session: u64,
        /// For how many seconds it can be used to log in
        #[arg(long, default_value_t = 300)]
        valid_s: u32,
        /// Send the client through the relays
        #[arg(long)]
        relayed: bool,
        /// Print it as SUREFOOT_TOKEN=..., with the view servers as SUREFOOT_VIEWS=..., for `env`
        #[arg(long)]
        env: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// List the players on whom the game's code has failed, as JSON, with the inputs to replay
    Quarantine {
        #[command(flatten)]
        remote: Remote,
    },
    /// Let a quarantined player log in again
    Release {
        /// The player's ID
        session: u64,
        /// Never apply the commands that wait for the player's next step
        #[arg(long)]
        drop_commands: bool,
        /// Give up saved steps that this build cannot replay. The shard's players must log in again
        #[arg(long)]
        accept_loss: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// Move every shard off a server, and wait until they have gone
    Drain {
        /// The server's ID
        server: u16,
        #[command(flatten)]
        remote: Remote,
    },
    /// Stop counting a server that is gone for good. Its ID can never be used again
    Retire {
        /// The server's ID
        server: u16,
        #[command(flatten)]
        remote: Remote,
    },
    /// End a stall by saying that the servers' disks are the latest. Nothing is lost if they are
    Resume(remote::Word),
    /// End a stall with whatever is left of the shards. Saved progress may be lost
    AcceptLoss(remote::Word),
    /// Go on with a player store that has lost writes. Some offline players go back in time
    AcceptStoreLoss {
        /// Give up the changes of the world's facts that it has lost, too
        #[arg(long)]
        facts: bool,
        /// Do it. Without this, only list the shards
        #[arg(long)]
        yes: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// Give the player store the writes that only another copy of it has
    MergeStore(merge::Merge),
    /// Open a new cluster on the player store of one that is gone
    AdoptStore(adopt::Adopt),
    /// After adopt-store: write the players on the old cluster's disks to the player store
    SaveDisks(save_disks::SaveDisks),
    /// Write every player's saved state to a file, while play goes on
    Backup {
        /// Where to write it. A name that ends in .zst has it compressed
        file: PathBuf,
        /// Leave out players whose stored bytes cannot be read, or whose steps do not replay. The servers log their IDs
        #[arg(long)]
        skip_unreadable: bool,
        #[command(flatten)]
        remote: Remote,
    },
    /// Put every player and fact of a backup back as it was
    Restore {
        /// What `backup` wrote
        file: PathBuf,
        #[command(flatten)]
        choices: backup::Choices,
        #[command(flatten)]
        remote: Remote,
    },
    /// Copy this build and its world file to where this machine's server finds them in a patch
    Stage(patch::Stage),
    /// Move the cluster and all its players to this build, with a break of a few seconds
    Patch(patch::Patch),
    /// Print the name of this build, by which `admit_build` lets it into a cluster
    Build,
    /// Make fresh secrets
    Secrets {
        /// A file to create. Without one, they are printed
        file: Option<PathBuf>,
    },
    /// Read the JSON of one command, for a server that dare not.
    #[command(name = parser::SUBCOMMAND, hide = true)]
    Parse {
        /// Give up after a few milliseconds
        #[arg(long)]
        briefly: bool,
    },
}

#[derive(Args)]
struct Serve {
    /// The TOML file of settings
    #[arg(long, short, env = "SUREFOOT_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// This server's lasting name
    #[arg(long)]
    id: Option<u16>,
    /// The group of machines that may fail with it
    #[arg(long, value_name = "NAME", value_parser = zone_name)]
    zone: Option<String>,
    /// Its data directory
    #[arg(long, value_name = "DIR")]
    data: Option<String>,
    /// The file that the game builds its world from
    #[arg(long, value_name = "FILE")]
    world: Option<String>,
    /// How many worker threads to run
    #[arg(long)]
    workers: Option<u8>,
    /// How players' packets reach a worker
    #[arg(long, value_parser = ["sockets", "xdp", "memif"])]
    io: Option<String>,
    /// The network interface for --io xdp
    #[arg(long, value_name = "NAME")]
    xdp_interface: Option<String>,
    /// The file of secrets
    #[arg(long, env = "SUREFOOT_SECRETS", value_name = "FILE")]
    secrets: Option<String>,
    /// Override any key, such as node.saved=disk
    #[arg(long, value_name = "KEY=VALUE")]
    set: Vec<String>,
    #[command(flatten)]
    seccomp: Seccomp,
    #[command(flatten)]
    parent: Parent,
}

/// `status` reached the cluster, and found shards stalled or for long without service.
#[derive(Debug, thiserror::Error)]
#[error("shards are not served, and their players cannot move")]
struct Unserved;

impl Unserved {
    /// Any other failure exits with 1, and a wrong command line with 2.
    const EXIT_CODE: u8 = 3;
}

/// `status` found every shard served, but the player store not ready.
#[derive(Debug, thiserror::Error)]
#[error("the player store is not ready, so players who leave are not saved")]
struct NotSaving;

impl NotSaving {
    const EXIT_CODE: u8 = 5;
}

/// `status` found nothing else amiss. It exits as for [`NotSaving`].
#[derive(Debug, thiserror::Error)]
#[error("the world's facts can be neither listed nor changed")]
struct FactsInDoubt;

/// [`main`] begins with this. Call it earlier if the program has anything slow to do first.
pub fn handle_signals() -> io::Result<()> {
    // Until a server registers, it has neither changed its disks nor saved their players.
    if std::env::args_os().nth(1).is_some_and(|command| command == "serve") {
        signals::exit_with(PlayersLeftBehind::EXIT_CODE);
    }
    signals::handle()
}

/// The whole of a game's server program: `fn main() -> ExitCode { surefoot::server::main::<G>() }`.
pub fn main<G: Served>() -> ExitCode {
    let (handled, command) = (handle_signals(), Command::parse());
    let is_service = matches!(
        command,
        Command::Serve(_) | Command::Relay(_) | Command::View(_) | Command::Store(_)
    );
    match handled.map_err(Into::into).and_then(|()| run::<G>(command)) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            let line = format!("error: {error:#}\n");
            let write = move || _ = std::io::stderr().write_all(line.as_bytes());
            // Any other command may be writing to a pager.
            if is_service {
                surefoot_server::process::write_last_words(write)
            } else {
                write()
            }
            match error {
                _ if error.is::<Unserved>() => Unserved::EXIT_CODE.into(),
                _ if error.is::<NotSaving>() || error.is::<FactsInDoubt>() => {
                    NotSaving::EXIT_CODE.into()
                }
                _ if error.is::<PlayersLeftBehind>() => PlayersLeftBehind::EXIT_CODE.into(),
                _ if error.is::<Switched>() => Switched::EXIT_CODE.into(),
                _ if error.is::<NoCoordinator>() => NoCoordinator::EXIT_CODE.into(),
                _ => ExitCode::FAILURE,
            }
        }
    }
}

fn run<G: Served>(command: Command) -> Result<()> {
    match command {
        Command::Up(up) => up.run::<G>(),
        Command::Serve(serve) => serve.run::<G>(),
        Command::Relay(relay) => relay.run(),
        Command::View(view) => view.run::<G>(),
        Command::Store(store) => store.run(),
        Command::Parse { briefly } => parser::answer::<G>(briefly),
        Command::Status { json, versions, remote } => status(remote, json, versions),
        Command::Token { session, valid_s, relayed, env, remote } => {
            let request = TokenRequest {
                valid_s: Some(valid_s),
                relayed,
                ..TokenRequest::new(SessionId(session))
            };
            let IssuedToken { token, views, .. } = remote.client()?.token(&request)?;
            let views = Vec::from_iter(views.iter().map(ToString::to_string)).join(",");
            say(&if env { format!("SUREFOOT_TOKEN={token} SUREFOOT_VIEWS={views}") } else { token })
        }
        Command::Quarantine { remote } => {
            let (incidents, missing) = remote.client()?.quarantine_within_reach()?;
            say(&serde_json::to_string_pretty(&incidents)?)?;
            let missing = Vec::from_iter(missing.iter().map(|it| it.0.to_string())).join(", ");
            anyhow::ensure!(missing.is_empty(), "the list lacks shards {missing}: see the status");
            Ok(())
        }
        Command::Release { session, drop_commands, accept_loss, remote } => {
            remote.client()?.release(SessionId(session), Release { drop_commands, accept_loss })?;
            say(&format!("Player {session} is not in quarantine now."))
        }
        Command::Drain { server, remote } => remote::drain(&remote.client()?, ServerId(server)),
        Command::Retire { server, remote } => {
            remote.client()?.retire(ServerId(server))?;
            say(&format!("Server {server} is retired."))
        }
        Command::Resume(word) => remote::resume(word),
        Command::AcceptLoss(word) => remote::accept_loss(word),
        Command::AcceptStoreLoss { facts, yes, remote } => {
            remote::accept_store_loss(&remote.client()?, facts, yes)
        }
        Command::MergeStore(merge) => merge.run::<G>(),
        Command::AdoptStore(adopt) => adopt.run::<G>(),
        Command::SaveDisks(save) => save.run::<G>(),
        Command::Backup { file, skip_unreadable, remote } => {
            backup::backup(&remote.client()?.keeping_to_one_origin(), &file, skip_unreadable)
        }
        Command::Restore { file, choices, remote } => {
            backup::restore(&remote.client()?.keeping_to_one_origin(), &file, choices)
        }
        Command::Stage(stage) => stage.run::<G>(),
        Command::Patch(patch) => patch.run::<G>(),
        Command::Build => say(&build::name::<G>()?),
        Command::Secrets { file: Some(file) } => Secrets::generate().write(&file),
        Command::Secrets { file: None } => say(Secrets::generate().reveal().trim_end()),
    }
}

fn status(remote: Remote, json: bool, versions: bool) -> Result<()> {
    let client = remote.client()?;
    // Once the server has missed those that are dead, its later answers lack them too.
    if client.status()?.shards.iter().any(|it| it.health == ShardHealth::Protected) {
        client.fresh_status()?;
    }
    let (status, is_served) = remote::settled_status(&client)?;
    say(&match json {
        true => serde_json::to_string_pretty(&status)?,
        false => summary::describe(&status),
    })?;
    if versions {
        say(&format!("Saved players: {}.", summary::by_version(&client.versions()?)))?;
    }
    match status.store.health {
        _ if !is_served || status.patching => Err(Unserved.into()),
        StoreHealth::Ready if status.store.facts_trouble.is_some() => Err(FactsInDoubt.into()),
        StoreHealth::Ready => Ok(()),
        _ => Err(NotSaving.into()),
    }
}

impl Serve {
    fn run<G: Served>(self) -> Result<()> {
        self.parent.watch()?;
        self.seccomp.check()?;
        let short_forms = [
            self.id.map(|id| format!("id={id}")),
            self.zone.map(|zone| format!("zone={}", serde_json::json!(zone))),
            self.data.map(|data| format!("data={}", serde_json::json!(data))),
            self.world.map(|world| format!("world={}", serde_json::json!(world))),
            self.workers.map(|workers| format!("workers={workers}")),
            self.io.map(|io| format!("io={io}")),
            self.xdp_interface.map(|name| format!("xdp_interface={}", serde_json::json!(name))),
            self.secrets.map(|secrets| format!("secrets={}", serde_json::json!(secrets))),
        ];
        let overrides: Vec<_> = short_forms.into_iter().flatten().chain(self.set).collect();
        start::run::<G>(Config::load(self.config.as_deref(), &overrides)?)
    }
}

/// Servers whose variable for the zone is not set would silently keep all of a shard's copies in one zone.
fn zone_name(text: &str) -> Result<String> {
    anyhow::ensure!(
        !text.trim().is_empty(),
        "the name is empty. On Kubernetes, the pod has not been given its node's zone: see deploy/README.md"
    );
    Ok(text.trim().into())
}

/// Unlike `println!`, it does not panic when a pipe's reader has seen enough.
fn say(text: &str) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() != io::ErrorKind::BrokenPipe => Err(error.into()),
        _ => Ok(()),
    }
}

fn show_progress(done: usize, total: usize, what: &str) {
    if std::io::stderr().is_terminal() {
        eprint!("\r{done} of {total} {what}{}", if done == total { "\n" } else { "" });
    }
}
