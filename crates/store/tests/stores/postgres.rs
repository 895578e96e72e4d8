//! What can go wrong only with PostgreSQL.

use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, Instant};

use surefoot_node::store::Failure::{Behind, Empty, Foreign, Superseded, Unavailable};
use surefoot_node::store::Request;
use surefoot_store::{Client, Config, Credentials};

use crate::database::{Database, PASSWORD, client, run};
use crate::subject::*;

fn complaint(config: &Config, password: &str) -> String {
    client(config, password).describe().unwrap_err().to_string()
}

fn until_one_waits(database: &Database, event: &str) {
    let count = format!("select count(*) from pg_stat_activity where wait_event = '{event}'");
    wait_for(event, || (database.sql(&count) == "1").then_some(()));
}

#[test]
fn a_bad_url_is_explained_and_no_password_is_repeated() {
    for (url, reason) in [
        ("", "store.url must say where"),
        ("mysql://host", "store.url must say where"),
        ("surefoot://host", "surefoot://HOST:PORT"),
        ("postgres://host/players", "must name a user"),
        ("postgres://user@/players", "must name a host"),
        ("postgres://user:hunter2@host/players", "`store_password`"),
        ("postgres://user@host/players?colour=red", "colour"),
    ] {
        let made = Client::new(&Config { url: url.into(), ca: None }, Credentials::default());
        let error = format!("{:#}", made.err().unwrap());
        assert!(error.contains(reason) && !error.contains("hunter2"), "{error}");
    }
}

#[test]
fn the_certificate_the_password_and_the_schemas_version_are_checked() {
    let database = Database::start();
    let config = database.config(&[&database]);
    assert!(complaint(&config, "guess").contains("password authentication failed"));
    let misnamed = Config { url: config.url.replace("127.0.0.1", "localhost"), ..config.clone() };
    assert!(complaint(&misnamed, PASSWORD).contains("certificate"));
    let other = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    std::fs::write(database.file("other.crt"), other.cert.pem()).unwrap();
    let mistrusted = Config { ca: Some(database.file("other.crt")), ..config.clone() };
    assert!(complaint(&mistrusted, PASSWORD).contains("certificate"));

    client(&Config { url: format!("{}?sslmode=disable", config.url), ca: None }, PASSWORD).found();
    database.sql("update surefoot.schema set version = 99");
    assert!(complaint(&config, PASSWORD).contains("version 99"));
    assert_eq!(database.client().ask(fetch(1)), Err(Unavailable));
}

#[test]
fn a_studio_can_read_the_table_and_a_bad_row_costs_one_player() {
    let database = Database::start();
    let store = database.client();
    store.found();
    store.ask(write(1, &[row(u64::MAX, 2)])).unwrap();
    let query = "select id, tick, x_mm, y_mm, z_mm, now() - saved_at < '1 minute', game_version,
        length(state) from surefoot.players join surefoot.shards using (shard)
        where id = 18446744073709551615";
    assert_eq!(database.sql(query), "18446744073709551615|2|-1|2|3|t|3|1200");

    store.ask(write(2, &[row(1, 1), row(2, 1)])).unwrap();
    database.sql("update surefoot.players set tick = -1 where id = 1");
    assert_eq!(store.ask_all(vec![fetch(1), fetch(2)]), [Err(Unavailable), Ok(vec![row(2, 1)])]);
}

#[test]
fn a_dump_that_is_old_or_half_restored_is_never_believed() {
    let database = Database::start();
    let store = database.client();
    store.found();
    store.ask(write(1, &[row(1, 1)])).unwrap();
    run(database.connected("pg_dump").args(["-Fc", "-f", "dump", "surefoot"]));
    store.ask(write(2, &[row(1, 2)])).unwrap();

    database.sql("drop schema surefoot cascade");
    for section in ["pre-data", "data", "post-data"] {
        assert_eq!(insist(&store, &fetch(1)), Err(Empty), "before {section}");
        assert_eq!(insist(&store, &write(3, &[row(1, 3)])), Err(Empty), "before {section}");
        assert_eq!(store.describe().unwrap(), None);
        run(database.connected("pg_restore").args([
            "-d",
            "surefoot",
            "--section",
            section,
            "dump",
        ]));
    }
    assert_eq!(insist(&store, &Request { after: serial(0, 1, 2), ..fetch(1) }), Err(Behind));
    assert_eq!(store.ask(fetch(1)), Ok(vec![row(1, 1)]));

    database.sql("delete from surefoot.cluster");
    assert!(store.assign(&founding(1)).unwrap_err().to_string().contains("restore all the tables"));
}

/// The write's statement begins before the other transaction commits, and must still see it.
#[test]
fn a_write_that_waited_for_a_fence_or_an_assignment_is_refused() {
    let database = Database::start();
    let (store, lock) = (database.client(), "update surefoot.shards set epoch = epoch + 2;");
    store.found();
    for (change, failure) in [("", Superseded), ("update surefoot.cluster set id = 1;", Foreign)] {
        let mut rival = database.connected("psql");
        let mut rival = rival.args(["-Xq", "surefoot"]).stdin(Stdio::piped()).spawn().unwrap();
        let mut orders = rival.stdin.take().unwrap();
        writeln!(orders, "begin; {lock} {change}").unwrap();
        let holders = "select count(*) from pg_stat_activity
            where state = 'idle in transaction' and backend_xid is not null";
        wait_for("the lock", || (database.sql(holders) == "1").then_some(()));
        let port = store.port();
        port.submit(write(1, &[row(1, 1)]));
        until_one_waits(&database, "transactionid");
        writeln!(orders, "commit;").unwrap();
        drop(orders);
        rival.wait().unwrap();
        assert_eq!(next_answer(&port).outcome, Err(failure));
    }
    assert_eq!(database.sql("select count(*) from surefoot.players"), "0");
}

#[test]
fn no_write_is_confirmed_without_the_standby() {
    let primary = Database::start();
    let standby = primary.add_standby();
    primary.set("synchronous_commit", "off");
    primary.set("client_min_messages", "error");
    let (store, waiting) = (primary.client(), "from pg_stat_activity where wait_event = 'SyncRep'");
    store.found();
    standby.set_frozen(true);

    let port = store.port();
    port.submit(write(1, &[row(1, 1)]));
    until_one_waits(&primary, "SyncRep");
    assert_eq!(store.ask(fetch(1)), Ok(Vec::new()));
    primary.sql(&format!("select pg_cancel_backend(pid) {waiting}"));
    assert_eq!(next_answer(&port).outcome, Err(Unavailable));

    // The primary has the row now, so this write changes none. It must wait all the same, and
    // when its time is up, it must leave no session behind that holds the shard's lock.
    assert_eq!(store.ask(write(2, &[row(1, 1)])), Err(Unavailable));
    assert_eq!(primary.sql(&format!("select count(*) {waiting}")), "0");
    standby.set_frozen(false);
    assert_eq!(store.ask(write(3, &[row(1, 1)])), Ok(Vec::new()));
}

#[test]
fn a_frozen_primary_is_left_for_its_successor_and_not_believed_when_it_wakes() {
    let old = Database::start();
    let new = old.add_standby();
    assert!(complaint(&old.config(&[&new]), PASSWORD).contains("no primary"));
    let [busy, idle] = [(); 2].map(|()| client(&old.config(&[&old, &new]), PASSWORD));
    busy.found();
    busy.ask(write(1, &[row(1, 1)])).unwrap();
    assert_eq!([&busy, &idle].map(|it| it.ask(fetch(1)).unwrap()), [[row(1, 1)], [row(1, 1)]]);

    old.set_frozen(true);
    let frozen = Instant::now();
    let outcomes = busy.ask_all(vec![fetch(1), write(2, &[row(1, 2)])]);
    assert_eq!(outcomes, [Err(Unavailable), Err(Unavailable)]);
    assert!(frozen.elapsed() < Duration::from_secs(2));
    new.sql("select pg_promote()");
    let promoted = Instant::now();
    assert_eq!(insist(&busy, &fetch(1)), Ok(vec![row(1, 1)]));
    assert_eq!(insist(&busy, &write(3, &[row(1, 3)])), Ok(Vec::new()));
    assert!(promoted.elapsed() < Duration::from_secs(2));

    // Now both call themselves the primary, and the idle client is still connected to the old one.
    old.set_frozen(false);
    let latest = Request { after: serial(0, 1, 3), ..fetch(1) };
    assert_eq!(insist(&idle, &latest), Ok(vec![row(1, 3)]));
}
