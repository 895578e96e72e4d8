//! A cluster of Tally, its builds and its players.

use std::cell::{Cell, RefCell};
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use surefoot::SessionId;
use surefoot::server::AdminClient;

use crate::studio::{Studio, token, wait_until};

pub const HOST: &str = env!("CARGO_BIN_EXE_surefoot-host");
pub const PLAYER: SessionId = SessionId(1);
/// The first build allows this number, and one with [`NARROW`] does not.
pub const FAR: i32 = 500;
pub const NARROW: &str = "-DLEVEL=100";

#[derive(Clone, Copy)]
pub enum Fault {
    None,
    CrashesInAJob,
    ThrowsDice,
    LoopsInARescue,
    ChecksItsSlots,
    LoopsOnItsSlots,
    Respawns,
    Dies,
}

pub struct World {
    pub studio: Studio,
    pub admin: AdminClient,
    pub first: Build,
    commands: Cell<u32>,
}

#[derive(Clone)]
pub struct Build {
    pub program: PathBuf,
    rules: PathBuf,
    client: PathBuf,
}

/// A client, which plays until it is dropped.
pub struct Playing(Child);

impl Build {
    pub fn new(studio: &Studio, macros: &str) -> Build {
        let library = crate::studio::library("surefoot-c", "so");
        let client = format!("sdk/examples/play.c {}", library.display());
        Build::compile(studio, HOST.into(), (&macros.replace(' ', ""), macros), &client)
    }

    /// On the programs and the header of an earlier release.
    pub fn of_release(studio: &Studio, commit: &str, macros: &str) -> Build {
        let release = crate::studio::programs().with_file_name("earlier").join(commit);
        assert!(release.exists(), "`cargo xtask earlier-releases` builds {}", release.display());
        let at = release.display();
        let client = format!("{at}/examples/play.c {at}/libsurefoot_c.so");
        let flags = format!("{macros} -iquote {at}/include");
        Build::compile(studio, release.join("surefoot-host"), (commit, &flags), &client)
    }

    fn compile(
        studio: &Studio,
        program: PathBuf,
        (name, flags): (&str, &str),
        client: &str,
    ) -> Build {
        let source = Path::new("sdk/host/tests/tally/tally.c");
        let cc = |name: String, more: &str| {
            studio.cc(&name, &format!("{flags} -Wno-unused-parameter {more}"), &[source])
        };
        let rules = cc(format!("tally{name}.so"), "-shared -fPIC");
        Build { program, rules, client: cc(format!("play{name}"), client) }
    }

    pub fn server(&self) -> Command {
        let mut command = Command::new(&self.program);
        command.env("SUREFOOT_GAME", &self.rules);
        command
    }

    pub fn play(&self, admin: &AdminClient) -> Playing {
        let mut client = Command::new(&self.client);
        Playing(client.arg("60").env("SUREFOOT_TOKEN", token(admin, PLAYER)).spawn().unwrap())
    }
}

impl Drop for Playing {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).unwrap();
    }
}

impl World {
    pub fn new() -> World {
        let studio = Studio::new();
        World::of(Build::new(&studio, "-DVERSION=1"), studio)
    }

    pub fn of(first: Build, mut studio: Studio) -> World {
        let admin = studio.serve(|| first.server());
        World { studio, admin, first, commands: Cell::new(0) }
    }

    pub fn build(&self, macros: &str) -> Build {
        Build::new(&self.studio, macros)
    }

    pub fn patch(&self, build: &Build, flags: &[&str], code: i32) -> String {
        self.studio.try_patch(|| build.server(), flags, code)
    }

    /// Runs a command in the servers' directory. It must exit with `code`.
    pub fn cli(&self, build: &Build, words: &str, code: i32) -> String {
        let mut command = build.server();
        self.studio.pointed(&mut command).args(words.split(' ')).current_dir(self.studio.path(""));
        let output = command.output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert_eq!(output.status.code(), Some(code), "{words}: {printed}");
        printed
    }

    /// The same, with the settings of one server.
    pub fn as_server(&self, server: u8, build: &Build, words: &str, code: i32) -> String {
        let settings = self.studio.settings.join(" --set=");
        self.cli(
            build,
            &format!("{words} --set=id={server} --set=data=data-{server} --set={settings}"),
            code,
        )
    }

    /// Opens a new cluster on the store. The servers must have ended, and their disks become `old-0` to `old-3`.
    pub fn adopt(&mut self, build: &Build) {
        let path = |name: String| self.studio.path(&name);
        std::fs::remove_dir_all(self.studio.path("coordinator")).unwrap();
        for id in 0..4 {
            std::fs::rename(path(format!("data-{id}")), path(format!("old-{id}"))).unwrap();
        }
        self.start_store();
        self.as_server(0, build, "adopt-store --yes --absent-are-stopped", 0);
    }

    pub fn start_store(&mut self) {
        self.studio.start_store(|| self.first.server());
        let address =
            self.studio.settings.iter().find_map(|it| it.strip_prefix("store.url=surefoot://"));
        wait_until("the store listens", || std::net::TcpStream::connect(address.unwrap()).is_ok());
    }

    pub fn wait_for_losses(&mut self, count: usize) {
        let studio = RefCell::new(&mut self.studio);
        wait_until("servers have ended", || studio.borrow_mut().servers_lost() >= count);
    }

    pub fn send(&self, dx: i32, fault: Fault) {
        let key = self.commands.replace(self.commands.get() + 1).to_string();
        let bytes = [dx, fault as i32, 0, 0].map(i32::to_le_bytes).concat();
        self.admin.command(PLAYER, &key, &bytes).unwrap();
    }

    /// The player's count of its steps.
    pub fn steps(&self) -> Vec<u8> {
        self.admin.player(PLAYER).unwrap().map_or(vec![0; 4], |it| it.state[8..12].into())
    }

    pub fn is_quarantined(&self) -> bool {
        self.admin.quarantine().is_ok_and(|all| all.iter().any(|it| it.session == PLAYER))
    }

    /// Has the player log in, and leave again. Returns whether it has played, and was not refused.
    pub fn visit(&self, build: &Build) -> bool {
        let (before, playing) = (self.steps(), build.play(&self.admin));
        wait_until("it plays or is refused", || self.steps() != before || self.is_quarantined());
        drop(playing);
        wait_until("it is offline", || self.admin.online().unwrap() == 0);
        self.steps() != before
    }

    pub fn walk(&self, dx: i32) {
        self.send(dx, Fault::None);
        assert!(self.visit(&self.first));
    }
}
