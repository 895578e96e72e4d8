//! What can go wrong only with PostgreSQL.

use std::collections::BTreeSet;
use std::io::Write;
use std::process::Stdio;
use std::time::{Duration, Instant};

use surefoot_store::{Client, Config, Credentials};
use surefoot_types::store::Failure::{Behind, Empty, Foreign, Superseded, Unavailable, Unlisted};
use surefoot_types::store::{ListedRun, Request, Row, RunMark};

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
        ("postgres://user@host/players?password=hunter2", "`store_password`"),
        ("postgres://user@host/players?keepalives=1", "`keepalives` is not supported"),
        ("postgres://user@host/players?sslmode=allow", "`sslmode=allow` is not supported"),
        ("postgres://user@host/players?sslmode=verify-ca", "needs store.ca"),
        ("postgres://user@host/players?sslrootcert=/none.crt", "/none.crt"),
        ("postgres://user@host/players?connect_timeout=soon", "`connect_timeout`"),
        ("postgres://user@host/players?port=1&port=2", "`port` is given twice"),
        ("postgres://user@host/players?port=1,2", "1 hosts but 2 ports"),
        ("postgres://user@host:99999/players", "`port`"),
        ("postgres://user@host/players?options=--synchronous-commit%3Doff", "`synchronous_commit`"),
    ] {
        let made =
            Client::new(&Config { url: url.into(), ..Config::default() }, Credentials::default());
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

    let url = format!("{}?sslmode=disable", config.url);
    client(&Config { url, ca: None, ..config.clone() }, PASSWORD).found();
    database.sql("update surefoot.schema set version = 99");
    assert!(complaint(&config, PASSWORD).contains("version 99"));
    assert_eq!(database.client().ask(fetch(1)), Err(Unavailable));
}

#[test]
fn every_option_of_the_url_takes_effect() {
    let database = Database::start();
    let (port, ca) = (database.port, database.file("data/server.crt"));
    let url = format!(
        "postgres://nobody@elsewhere:1/none?host=localhost&port={port}&user=surefoot&dbname=surefoot\
         &sslrootcert={}&application_name=eu%201&options=-c%20lock_timeout%3D100&sslmode=verify-",
        ca.display()
    );
    let config =
        |mode| Config { url: format!("{url}{mode}"), ca: None, allow_unsafe_commits: true };
    assert!(complaint(&config("full"), PASSWORD).contains("certificate"), "it is for 127.0.0.1");
    let store = client(&config("ca"), PASSWORD);
    store.found();
    database.sql(
        "create table heard (settings text); grant insert on heard to surefoot;
        create function note() returns trigger language plpgsql as $$ begin
            insert into heard values
                (current_setting('application_name') || ', ' || current_setting('lock_timeout'));
            raise warning 'a warning that says nothing of the commit';
            return new;
        end $$;
        create trigger note after insert on surefoot.players for each row execute function note()",
    );
    assert_eq!(store.ask(write(1, &[row(1, 1)])), Ok(Vec::new()));
    assert_eq!(database.sql("select * from heard"), "eu 1, 100ms");

    let other = rcgen::generate_simple_self_signed(["localhost".into()]).unwrap();
    std::fs::write(ca, other.cert.pem()).unwrap();
    assert!(complaint(&config("ca"), PASSWORD).contains("certificate"), "any issuer is believed");
}

#[test]
fn connect_timeout_lets_a_slow_database_answer() {
    let database = Database::start();
    database.set("pre_auth_delay", "2");
    let config = database.config(&[&database]);
    wait_for("the delay", || client(&config, PASSWORD).describe().err());
    let patient = Config { url: format!("{}?connect_timeout=20", config.url), ..config };
    assert_eq!(client(&patient, PASSWORD).describe().unwrap(), None);
}

#[test]
fn the_roots_may_be_renewed_and_may_begin_with_a_byte_order_mark() {
    let database = Database::start();
    let (config, ca) = (database.config(&[&database]), database.file("renewed.crt"));
    let expired = rcgen::generate_simple_self_signed(["127.0.0.1".into()]).unwrap();
    std::fs::write(&ca, expired.cert.pem()).unwrap();
    let store = client(&Config { ca: Some(ca.clone()), ..config }, PASSWORD);
    assert!(store.describe().unwrap_err().to_string().contains("certificate"));
    let renewed = std::fs::read_to_string(database.file("data/server.crt")).unwrap();
    std::fs::write(ca, format!("\u{feff}{renewed}")).unwrap();
    wait_for("the new roots", || store.describe().ok());
    store.found();
}

#[test]
fn a_database_that_could_lose_a_commit_confirms_none_unless_that_is_allowed() {
    let primary = Database::start();
    let config = Config { allow_unsafe_commits: false, ..primary.config(&[&primary]) };
    let store = client(&config, PASSWORD);
    let is_refused_for = |reason: &str| {
        let said = || store.unsafe_commits().unwrap().map(|it| it.to_string());
        let said = wait_for(reason, || said().filter(|it| it.contains(reason)));
        assert!(said.contains("store.allow_unsafe_commits"));
        assert_eq!(store.assign(&founding(CLUSTER)).unwrap_err().failure, Unavailable);
    };
    is_refused_for("`fsync` off");
    primary.set("fsync", "on");
    is_refused_for("no synchronous standby");
    assert_eq!(primary.sql("select to_regnamespace('surefoot')"), "");
    let standby = primary.add_standby();
    store.found();
    assert_eq!(store.ask(write(1, &[row(1, 1)])), Ok(Vec::new()));

    // PostgreSQL lets a commit that waits go, with no warning, once it has no standby to wait for.
    standby.set_frozen(true);
    let (port, listed) = (store.port(), store.listed());
    port.submit(Request { listed, ..write(2, &[row(1, 2)]) });
    until_one_waits(&primary, "SyncRep");
    primary.set("synchronous_standby_names", "");
    assert_eq!(next_answer(&port).outcome, Err(Unavailable));
    assert_eq!(store.ask(write(3, &[row(1, 3)])), Err(Unavailable));
    assert_eq!(store.ask(fetch(1)), Ok(vec![row(1, 2)]));

    standby.set_frozen(false);
    primary.set("synchronous_standby_names", "*");
    assert_eq!(insist(&store, &write(4, &[row(1, 4)])), Ok(Vec::new()));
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
    assert_eq!(
        store.ask_all(vec![fetch(1), fetch(2)]),
        [Ok(vec![Row::damaged(row(1, 1).session)]), Ok(vec![row(2, 1)])]
    );
    store.ask(write(3, &[row(1, 2)])).unwrap();
    assert_eq!(store.ask(fetch(1)), Ok(vec![row(1, 2)]));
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

fn restore(database: &Database, dump: &str) {
    let flags = "--single-transaction --clean --if-exists -d surefoot";
    run(database.connected("pg_restore").args(flags.split(' ')).arg(dump));
}

#[test]
fn a_restart_a_restore_and_a_copy_each_begin_another_run() {
    let mut database = Database::start();
    let store = database.client();
    store.found();
    store.ask(write(1, &[row(1, 1)])).unwrap();
    let first = store.listed();
    database.sql("vacuum analyze");
    run(database.connected("pg_dump").args(["-Fc", "-n", "surefoot", "-f", "dump", "surefoot"]));
    assert_eq!(database.client().listed(), first);

    restore(&database, "dump");
    let late = Request { listed: first, ..write(2, &[row(1, 2)]) };
    assert_eq!(store.ask_exactly(vec![late]), [Err(Unlisted)], "on a connection that was open");
    let restored = store.listed();
    drop(store);
    database.restart();
    let restarted = database.client().listed();
    database.sql_in("postgres", "create database copy template surefoot");
    let config = database.config(&[&database]);
    let copy = client(&Config { url: format!("{}?dbname=copy", config.url), ..config }, PASSWORD);
    let runs = BTreeSet::from([first, restored, restarted, copy.listed()].map(|it| it.run.0));
    assert!(runs.len() == 4 && !runs.contains(&0));
}

/// `schema-2.sql` is the schema of every build before the marks.
#[test]
fn the_schema_without_marks_is_upgraded_even_if_its_dump_is_restored_under_a_running_server() {
    let database = Database::start();
    let (schema, record) = (include_str!("schema-2.sql"), serde_json::to_string(&cluster(CLUSTER)));
    let (id, record) = (CLUSTER.cast_signed(), record.unwrap());
    database.sql(&format!("set role surefoot; {schema}"));
    database
        .sql(&format!("call surefoot.assign(null, {id}, '{record}', {SHARDS}, '{{}}', 0, null)"));
    let old_write = format!(
        "call surefoot.write('{{{id}}}', '{{0}}', '{{0}}', '{{1}}', '{{1}}', '{{0}}', '{{0}}', '{{0}}',
        '{{1}}', '{{1}}', '{{1}}', '{{1}}', '{{0}}', '{{-1}}', '{{1}}', '{{3}}', '{{3}}',
        array[decode(repeat('01', 1200), 'hex')], array[decode('0100000000000000', 'hex')], '{{5}}', null)"
    );
    database.sql(&old_write);
    run(database.connected("pg_dump").args(["-Fc", "-n", "surefoot", "-f", "dump", "surefoot"]));

    let servers = [(); 4].map(|()| database.client());
    let everyone = Request { after: serial(0, 1, 1), ..scan(None, 9) };
    for _ in 0..2 {
        std::thread::scope(|scope| {
            for server in &servers {
                scope.spawn(|| assert_eq!(insist(server, &everyone), Ok(vec![row(1, 1)])));
            }
        });
        assert_eq!(
            servers[0].describe().unwrap().unwrap().marks,
            [RunMark::default(); SHARDS as usize]
        );
        assert_eq!(insist(&servers[0], &write(2, &[row(2, 1)])), Ok(Vec::new()));
        let mut old_build = database.connected("psql");
        let said = old_build.args(["-X", "surefoot", "-c", &old_write]).output().unwrap().stderr;
        assert!(String::from_utf8_lossy(&said).contains("earlier build"));

        restore(&database, "dump");
        let unlisted = Request { listed: ListedRun::default(), ..write(3, &[row(3, 1)]) };
        assert_eq!(
            servers[0].ask_exactly(vec![unlisted]),
            [Err(Empty)],
            "the old procedure took it"
        );
    }
}

#[test]
fn procedures_that_compared_ticks_as_signed_are_replaced() {
    let database = Database::start();
    database.client().found();
    database.sql(
        r"set role surefoot; comment on function surefoot.unsigned is null;
        do $$ begin execute regexp_replace(pg_get_functiondef('surefoot.write'::regproc),
            'surefoot.unsigned\((\w+.tick)\)', '\1', 'g'); end $$",
    );
    let store = database.client();
    for (number, tick) in [(1, (1 << 63) - 1), (2, 1 << 63)] {
        let late = Request { serial: serial(1 << 29, 1, number), ..write(0, &[row(1, tick)]) };
        assert_eq!(insist(&store, &late), Ok(Vec::new()));
    }
    let everyone = Request { serial: serial(1 << 29, 1, 3), ..scan(None, 9) };
    assert_eq!(insist(&store, &everyone), Ok(vec![row(1, 1 << 63)]));
}

/// The write's statement begins before the other transaction commits, and must still see it.
#[test]
fn a_write_that_waited_for_a_fence_or_an_assignment_is_refused() {
    let database = Database::start();
    let (store, lock) = (database.client(), "update surefoot.shards set epoch = epoch + 2;");
    store.found();
    for (change, failure) in [("", Superseded), ("update surefoot.cluster set id = 1;", Foreign)] {
        let (listed, mut rival) = (store.listed(), database.connected("psql"));
        let mut rival = rival.args(["-Xq", "surefoot"]).stdin(Stdio::piped()).spawn().unwrap();
        let mut orders = rival.stdin.take().unwrap();
        writeln!(orders, "begin; {lock} {change}").unwrap();
        let holders = "select count(*) from pg_stat_activity
            where state = 'idle in transaction' and backend_xid is not null";
        wait_for("the lock", || (database.sql(holders) == "1").then_some(()));
        let port = store.port();
        port.submit(Request { listed, ..write(1, &[row(1, 1)]) });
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

    let (port, listed) = (store.port(), store.listed());
    port.submit(Request { listed, ..write(1, &[row(1, 1)]) });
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

    let listed = busy.listed();
    old.set_frozen(true);
    let frozen = Instant::now();
    let outcomes = busy
        .ask_exactly([fetch(1), write(2, &[row(1, 2)])].map(|it| Request { listed, ..it }).into());
    assert_eq!(outcomes, [Err(Unavailable), Err(Unavailable)]);
    assert!(frozen.elapsed() < Duration::from_secs(2));
    new.sql("select pg_promote()");
    let promoted = Instant::now();
    assert_eq!(insist(&busy, &fetch(1)), Ok(vec![row(1, 1)]));
    assert_eq!(insist(&busy, &write(3, &[row(1, 3)])), Ok(Vec::new()));
    assert!(promoted.elapsed() < Duration::from_secs(2));

    assert_ne!(busy.listed().run, listed.run);

    // Now both call themselves the primary, and the idle client is still connected to the old one.
    old.set_frozen(false);
    let latest = Request { after: serial(0, 1, 3), ..fetch(1) };
    assert_eq!(insist(&idle, &latest), Ok(vec![row(1, 3)]));
}
