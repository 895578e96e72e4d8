//! A cluster of Puck's servers on either store, and what an operator can do to it.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::fs;
use std::process::Command;

use puck::level::OpenDoor;
use surefoot::server::api::{Fact, FactRequest, MAX_BULK};
use surefoot::server::{AdminClient, Secrets};
use surefoot::{Region, WorldTime};

use crate::database::{self, Database, PASSWORD};
use crate::studio::{Studio, wait_until};

/// Each fact's place and value. A place has room for four.
pub type Doors = BTreeMap<String, (i64, u64)>;

const FILE: &str = "store/players.redb";
const APART_MM: i64 = 10_000;

pub struct Site {
    pub studio: Studio,
    pub database: Option<Database>,
}

fn server() -> Command {
    Command::new(env!("CARGO_BIN_EXE_puck"))
}

pub fn doors<const N: usize>(all: [(&str, i64, u64); N]) -> Doors {
    all.map(|(name, place, value)| (name.into(), (place, value))).into()
}

pub fn door((place, value): (i64, u64)) -> Option<FactRequest> {
    let door = OpenDoor { from: WorldTime(value), until: WorldTime(value) };
    Some(FactRequest::new(Region::around([place * APART_MM, 0, 0], 10), &door))
}

impl Site {
    pub fn embedded() -> Site {
        let mut site = Site { studio: Studio::new(), database: None };
        site.serve();
        site
    }

    pub fn postgres() -> Site {
        let (mut studio, database) = (Studio::new(), Database::start());
        let store = database.config(&[&database]);
        studio.settings.extend([
            format!("store.url={}", store.url),
            format!("store.ca={}", store.ca.unwrap().display()),
            "store.allow_unsafe_commits=true".into(),
        ]);
        let secrets = Secrets { store_password: Some(PASSWORD.into()), ..Secrets::generate() };
        secrets.write(&studio.path("secrets.toml")).unwrap();
        let mut site = Site { studio, database: Some(database) };
        site.serve();
        site
    }

    pub fn serve(&mut self) {
        self.studio.serve(server);
    }

    /// Stops the servers, and leaves the store running.
    pub fn stop(&mut self) {
        self.with_store_at_rest(|_| {});
    }

    fn with_store_at_rest(&mut self, work: impl FnOnce(&Studio)) {
        self.studio.stop();
        work(&self.studio);
        self.studio.start_store(server);
        let answers = || !self.try_configured("adopt-store").1.contains("cannot use the store");
        wait_until("the store answers", answers);
    }

    /// Copies the store, to which nobody must be writing.
    pub fn copy_store(&self) {
        fs::copy(self.studio.path(FILE), self.studio.path("copy")).unwrap();
        if let Some(database) = &self.database {
            database::run(database.connected("pg_dump").args(["-Fc", "-f", "copy", "surefoot"]));
        }
    }

    /// Stops the servers, and puts that copy back.
    pub fn stop_and_take_store_back(&mut self) {
        self.with_store_at_rest(|it| _ = fs::copy(it.path("copy"), it.path(FILE)).unwrap());
        if let Some(database) = &self.database {
            database::run(database.connected("pg_restore").args(["-1c", "-d", "surefoot", "copy"]));
        }
    }

    /// Leaves an empty coordinator, and the stopped servers' disks as `old-0` to `old-3`.
    pub fn lose_coordinator(&self) {
        let path = |name: String| self.studio.path(&name);
        fs::remove_dir_all(self.studio.path("coordinator")).unwrap();
        (0..4).for_each(|id| {
            fs::rename(path(format!("data-{id}")), path(format!("old-{id}"))).unwrap()
        });
    }

    /// Stops the servers, and leaves nothing of their cluster.
    pub fn stop_and_erase(&mut self) {
        self.with_store_at_rest(|studio| {
            for dir in ["store", "coordinator", "data-0", "data-1", "data-2", "data-3"] {
                fs::remove_dir_all(studio.path(dir)).unwrap();
            }
        });
        self.database.iter().for_each(|it| _ = it.sql("drop schema surefoot cascade"));
    }

    pub fn admin(&self) -> AdminClient {
        self.studio.client_of(0)
    }

    /// Runs a command that talks to the servers, and must exit with `code`. Gives all that it printed.
    pub fn cli(&self, words: &str, code: i32) -> String {
        expect(self.output(self.studio.pointed(&mut server()).args(words.split(' '))), code)
    }

    /// The same, for a command that takes the servers' settings.
    pub fn configured(&self, words: &str, code: i32) -> String {
        expect(self.try_configured(words), code)
    }

    fn try_configured(&self, words: &str) -> (i32, String) {
        let (mut command, mut words) = (server(), words.split(' '));
        command.args(words.next()).args([
            "--set=id=0",
            "--set=data=data-0",
            "--set=secrets=secrets.toml",
        ]);
        self.output(
            command.args(self.studio.settings.iter().map(|it| format!("--set={it}"))).args(words),
        )
    }

    fn output(&self, command: &mut Command) -> (i32, String) {
        let output = command.current_dir(self.studio.path("")).output().unwrap();
        let printed = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        (output.status.code().unwrap(), printed)
    }

    pub fn put(&self, doors: &Doors) {
        let all = Vec::from_iter(doors.iter().map(|(name, it)| (name.clone(), door(*it))));
        for page in all.chunks(MAX_BULK) {
            wait_until("the facts are put", || self.admin().change_facts(page.to_vec()).is_ok());
        }
    }

    /// Every fact by the backend's own route, unless that is refused.
    pub fn listed(&self) -> Option<Vec<Fact>> {
        let address = self.admin().status().ok()?.servers.first()?.member.admin;
        let secrets = Secrets::load(Some(&self.studio.path("secrets.toml"))).unwrap();
        let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        let mut all = Vec::<Fact>::new();
        loop {
            let request = http.get(format!("http://{address}/v1/facts"));
            let request = request.query(&[("after", all.last().map_or("", |it| &it.name))]);
            let answer = request.bearer_auth(secrets.admin[0].reveal()).send().ok()?;
            match answer.error_for_status().ok()?.json::<Vec<_>>().unwrap() {
                page if page.is_empty() => return Some(all),
                page => all.extend(page),
            }
        }
    }

    pub fn doors(&self) -> Doors {
        let facts = OnceCell::new();
        wait_until("the facts are served", || {
            self.listed().is_some_and(|it| facts.set(it).is_ok())
        });
        let value = |it: &Fact| surefoot::decode::<OpenDoor>(&it.hex).unwrap().from.0;
        let facts = facts.get().unwrap().iter();
        facts.map(|it| (it.name.clone(), (it.max_mm[0] / APART_MM, value(it)))).collect()
    }

    pub fn era(&self) -> u32 {
        self.admin().status().unwrap().shards.iter().map(|it| it.era.0).max().unwrap()
    }
}

fn expect((found, printed): (i32, String), code: i32) -> String {
    assert_eq!(found, code, "{printed}");
    printed
}
