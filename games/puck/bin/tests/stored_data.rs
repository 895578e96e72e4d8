//! What an earlier build stored of a living, patched world opens whole: its facts, unread events, commands and kicks.
//!
//! `testing/end-to-end/server/samples/make.py` has a build write such samples.

#[path = "../../../../crates/store/tests/stores/database.rs"]
#[expect(dead_code, reason = "the store's own tests use the rest")]
mod database;
#[path = "../../../../crates/coordinator/tests/kv/etcd_cluster.rs"]
#[expect(dead_code, reason = "the coordinator's own tests use the rest")]
mod etcd_cluster;
#[path = "../../../../testing/end-to-end/server/samples/mod.rs"]
mod samples;
#[path = "../../../../sdk/tests/studio.rs"]
#[expect(dead_code, reason = "these tests compile no C, and run no trial")]
mod studio;

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use database::Database;
use etcd_cluster::EtcdCluster;
use puck::{Input, Puck};
use serde::Deserialize;
use studio::{Studio, run, token, wait_until};
use surefoot::client::{Refusal, Status, Token};
use surefoot::player::{Ticket, UdpPlayer};
use surefoot::server::api::{Event, EventsRequest, Fact, Player};
use surefoot::server::{AdminClient, Secrets};
use surefoot::{Loaded, SessionId};

const SERVERS: u8 = 3;

/// What the earlier build's API said last.
#[derive(Deserialize)]
struct Expected {
    players: Vec<Player>,
    facts: Vec<Fact>,
    events: Vec<Event>,
    barred_token: String,
    secrets: String,
}

/// What `database.rs` takes from the store's tests.
mod subject {
    pub fn wait_for(what: &str, look: impl Fn() -> Option<()>) {
        crate::wait_until(what, || look().is_some());
    }
}

fn server() -> Command {
    Command::new(env!("CARGO_BIN_EXE_puck"))
}

fn unpacked(sample: &str) -> (Studio, Expected) {
    let mut studio = Studio::new();
    samples::unpack(sample, &studio.path(""));
    let expected: Expected =
        serde_json::from_slice(&fs::read(studio.path("expected.json")).unwrap()).unwrap();
    fs::write(studio.path("secrets.toml"), &expected.secrets).unwrap();
    fs::write(studio.path("rink"), "40000").unwrap();
    let admit = format!("admit_build={}", run(server().arg("build"), 0).trim());
    studio.settings.extend([
        admit,
        "cluster.shards=4".into(),
        "workers=2".into(),
        "world=rink".into(),
    ]);
    (studio, expected)
}

fn last_status(token: Token) -> Status {
    let game = Loaded::load(token.world_seed, b"40000").unwrap();
    let mut player = UdpPlayer::<Puck>::connect(&game, Ticket { token, views: vec![] }).unwrap();
    let began = Instant::now();
    while player.status() == Status::Joining && began.elapsed().as_secs() < 20 {
        player.frame(|_| Input::push(0, 0)).unwrap();
        std::thread::sleep(Duration::from_millis(2));
    }
    player.status()
}

fn assert_has_players(admin: &AdminClient, players: &[Player]) {
    assert_eq!(players.len(), 18);
    for stored in players {
        let found = admin.player(stored.session).unwrap().expect("the player is there");
        assert!(found.state == stored.state && found.tick >= stored.tick, "{}", stored.session);
        let pending = |it: &Player| it.commands.clone().unwrap_or_default().pending;
        assert_eq!(pending(&found), pending(stored), "{}", stored.session);
    }
}

fn assert_bars(admin: &AdminClient, barred_token: &str) {
    let fresh: Token = token(admin, SessionId(1)).parse().unwrap();
    let barred = Token { endpoints: fresh.endpoints.clone(), ..barred_token.parse().unwrap() };
    assert_eq!(last_status(barred), Status::Refused(Refusal::Superseded));
    assert_eq!(last_status(fresh), Status::Playing);
}

fn wait_for_events(admin: &AdminClient, expected: &[Event]) {
    let by_player = |mut events: Vec<Event>| {
        events.sort_by_key(|it| it.session);
        events
    };
    wait_until("every unread event is given", || {
        admin.events(&EventsRequest::default()).is_ok_and(|page| {
            page.missing_shards.is_empty() && by_player(page.events) == by_player(expected.into())
        })
    });
}

/// The second start opens what the new build has made of it.
fn assert_opens_whole(mut studio: Studio, expected: Expected) {
    assert!(expected.facts.len() == 5 && expected.events.len() >= 12);
    for _ in 0..2 {
        let admin = studio.start(server, SERVERS);
        wait_until("all is protected", || admin.status().is_ok_and(|it| it.is_protected()));
        assert_eq!(admin.status().unwrap().patches, 1);
        assert_has_players(&admin, &expected.players);
        wait_until("the facts are read", || admin.facts().is_ok());
        assert_eq!(admin.facts().unwrap(), expected.facts);
        wait_for_events(&admin, &expected.events);
        assert_bars(&admin, &expected.barred_token);
        studio.stop();
    }
}

fn disks_and_embedded_stores_open(build: &str) {
    let (studio, expected) = unpacked(&format!("{build}-puck-embedded"));
    assert_opens_whole(studio, expected);
}

fn on_etcd_and_postgres(studio: &mut Studio) -> (EtcdCluster, Database) {
    let (etcd, database) = samples::load_etcd_and_postgres(&studio.path(""));
    let store = database.config(&[&database]);
    studio.settings.retain(|it| !it.starts_with("coordinator."));
    studio.settings.extend([
        format!("coordinator.etcd={:?}", etcd.config(0).etcd),
        format!("store.url={}", store.url),
        format!("store.ca={}", store.ca.unwrap().display()),
        "store.allow_unsafe_commits=true".into(),
    ]);
    let file = studio.path("secrets.toml");
    let mut secrets = Secrets::load(Some(&file)).unwrap();
    secrets.store_password = Some(database::PASSWORD.into());
    fs::write(file, secrets.reveal()).unwrap();
    (etcd, database)
}

fn etcd_and_postgres_open(build: &str) {
    let (mut studio, expected) = unpacked(&format!("{build}-puck-etcd-postgres"));
    let _running = on_etcd_and_postgres(&mut studio);
    assert_opens_whole(studio, expected);
}

fn backup_restores_with_its_facts(build: &str) {
    let (mut studio, expected) = unpacked(&format!("{build}-puck-embedded"));
    for dir in ["coordinator", "store", "data-0", "data-1", "data-2"] {
        fs::remove_dir_all(studio.path(dir)).unwrap();
    }
    let admin = studio.serve(server);
    run(studio.pointed(&mut server()).arg("restore").arg(studio.path("backup.jsonl")), 0);
    let backup = fs::read_to_string(studio.path("backup.jsonl")).unwrap();
    let players =
        backup.lines().filter_map(|it| it.strip_prefix(r#"{"player":"#)?.strip_suffix('}'));
    let (kicked, players): (Vec<Player>, Vec<Player>) =
        players.map(|it| serde_json::from_str(it).unwrap()).partition(|it: &Player| it.deleted);
    assert_has_players(&admin, &players);
    // The backups of `9f52cbd2` had no kicks.
    assert_eq!(kicked.len(), usize::from(build != "9f52cbd2"));
    if !kicked.is_empty() {
        assert_bars(&admin, &expected.barred_token);
    }
    let values = |facts: Vec<Fact>| facts.into_iter().map(|it| Fact { revision: 0, ..it });
    assert!(values(admin.facts().unwrap()).eq(values(expected.facts)));
}

#[test]
fn the_disks_and_embedded_stores_of_9f52cbd2_open() {
    disks_and_embedded_stores_open("9f52cbd2");
}

#[test]
fn the_disks_and_embedded_stores_of_5205a21d_open() {
    disks_and_embedded_stores_open("5205a21d");
}

#[test]
fn the_disks_and_embedded_stores_of_04a29ea8_open() {
    disks_and_embedded_stores_open("04a29ea8");
}

#[test]
fn the_etcd_and_postgres_of_9f52cbd2_open() {
    etcd_and_postgres_open("9f52cbd2");
}

#[test]
fn the_etcd_and_postgres_of_5205a21d_open() {
    etcd_and_postgres_open("5205a21d");
}

#[test]
fn the_etcd_and_postgres_of_04a29ea8_open() {
    etcd_and_postgres_open("04a29ea8");
}

#[test]
fn a_backup_of_9f52cbd2_restores_with_its_facts() {
    backup_restores_with_its_facts("9f52cbd2");
}

#[test]
fn a_backup_of_5205a21d_restores_with_its_facts() {
    backup_restores_with_its_facts("5205a21d");
}

#[test]
fn a_backup_of_04a29ea8_restores_with_its_facts() {
    backup_restores_with_its_facts("04a29ea8");
}

#[test]
fn a_new_cluster_on_the_postgres_of_5205a21d_gets_the_unread_events_of_its_disks() {
    let (mut studio, expected) = unpacked("5205a21d-puck-etcd-postgres");
    let (_etcd, database) = on_etcd_and_postgres(&mut studio);
    studio.settings.push("coordinator.prefix=second/".into());
    for id in 0..SERVERS {
        fs::rename(studio.path(&format!("data-{id}")), studio.path(&format!("old-{id}"))).unwrap();
    }
    for words in ["adopt-store --yes --absent-are-stopped", "save-disks old-0 old-1 old-2"] {
        let mut command = server();
        command.args(words.split(' ')).args(["--set=id=0", "--set=data=unused"]);
        command.args(studio.settings.iter().map(|it| format!("--set={it}")));
        assert!(
            studio.pointed(&mut command).current_dir(studio.path("")).status().unwrap().success()
        );
    }
    let has_table =
        || database.sql("select to_regclass('surefoot.unread_events')").contains("unread");
    assert!(has_table());
    wait_for_events(&studio.serve(server), &expected.events);
    wait_until("the table is gone, so that any dump restores", || !has_table());
}

/// That build had no head in shard 0, so only the disks can tell.
#[test]
fn an_upgrade_from_5205a21d_notices_that_the_store_lacks_a_fact_which_its_disks_have_noted() {
    let (mut studio, expected) = unpacked("5205a21d-puck-embedded");
    for id in 1..SERVERS {
        let note = studio.path(&format!("data-{id}/facts-6ece933354cf0d92.json"));
        let position: u64 = fs::read_to_string(&note).unwrap().trim().parse().unwrap();
        fs::write(note, format!("{:20}\n", position + 1)).unwrap();
    }
    studio.start(server, SERVERS);
    let admin = studio.client_of(0);
    wait_until("the loss is noticed", || match admin.facts() {
        Ok(facts) => panic!("it gives {facts:?}"),
        Err(why) => why.to_string().contains("has lost confirmed changes of facts, which"),
    });
    wait_until("the loss is accepted", || admin.accept_loss_of_facts().is_ok());
    wait_until("facts are given", || admin.facts().is_ok());
    assert_eq!(admin.facts().unwrap().len(), expected.facts.len());
}
