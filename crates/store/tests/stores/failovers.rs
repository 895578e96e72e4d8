//! A primary that runs on after it is deposed, and commits that no standby has.

use std::time::{Duration, Instant};

use surefoot_game::SessionId;
use surefoot_store::{Config, FactsPort};
use surefoot_types::store::Failure::Unavailable;
use surefoot_types::store::Op;

use crate::database::{Database, PASSWORD, client};
use crate::subject::*;

/// Makes the standby a primary that can commit. The old one runs on, and can commit nothing.
fn promote(standby: &Database) {
    standby.sql("select pg_promote()");
    assert_eq!(insist(&standby.client(), &write(2, &[row(1, 2)])), Ok(Vec::new()));
}

fn primary_and_standby() -> (Database, Database) {
    let old = Database::start();
    let new = old.add_standby();
    old.client().found();
    old.client().ask(write(1, &[row(1, 1)])).unwrap();
    FactsPort::new(&old.client()).read(CLUSTER, 0).unwrap();
    (old, new)
}

#[test]
fn a_client_that_only_reads_leaves_a_primary_whose_standby_is_promoted() {
    let (old, new) = primary_and_standby();
    let store = client(&old.config(&[&old, &new]), PASSWORD);
    let mut facts = FactsPort::new(&store);
    let first = facts.read(CLUSTER, 0).unwrap().head.run;
    promote(&new);
    let promoted = Instant::now();
    wait_for("another run", || facts.read(CLUSTER, 0).ok().filter(|it| it.head.run != first));
    assert!(promoted.elapsed() < Duration::from_secs(2));
}

#[test]
fn a_deposed_primary_that_answers_first_is_not_chosen() {
    let (old, new) = primary_and_standby();
    promote(&new);
    let successor = new.client().listed().run;
    new.set("pre_auth_delay", "1");
    wait_for("the delay", || new.client().describe().err());
    let config = old.config(&[&old, &new]);
    let patient = Config { url: format!("{}?connect_timeout=20", config.url), ..config };
    let store = client(&patient, PASSWORD);
    assert_eq!([(); 2].map(|()| store.listed().run), [successor; 2]);
}

#[test]
fn a_client_that_reaches_only_the_deposed_primary_leaves_it_once_its_successor_is_listed() {
    let (old, new) = primary_and_standby();
    let store = old.client();
    let mut facts = FactsPort::new(&store);
    store.note_listed(facts.read(CLUSTER, 0).unwrap().head.run);
    assert_eq!(store.ask(fetch(1)), Ok(vec![row(1, 1)]));
    promote(&new);
    store.note_listed(new.client().listed().run);
    let refusal = |facts: &mut FactsPort| facts.read(CLUSTER, 0).err().map(|it| it.to_string());
    wait_for("a refusal", || refusal(&mut facts).filter(|it| it.contains("deposed")));
    assert_eq!(store.ask(fetch(1)), Err(Unavailable));

    // The operator goes back to the old one after all.
    old.set("synchronous_standby_names", "");
    assert_eq!(insist(&store, &fetch(1)), Ok(vec![row(1, 1)]));
}

#[test]
fn an_earlier_timeline_is_taken_once_the_later_one_is_gone() {
    let (old, new) = primary_and_standby();
    let store = client(&old.config(&[&old, &new]), PASSWORD);
    promote(&new);
    assert_eq!(insist(&store, &fetch(1)), Ok(vec![row(1, 2)]));
    new.set_frozen(true);
    assert_eq!(insist(&store, &fetch(1)), Ok(vec![row(1, 1)]));
}

#[test]
fn a_later_timeline_that_cannot_commit_takes_nobody_off_the_primary() {
    let (primary, spare) = primary_and_standby();
    primary.set("synchronous_standby_names", "");
    spare.set("synchronous_standby_names", "*");
    let config = primary.config(&[&spare, &primary]);
    let store = client(&config, PASSWORD);
    assert_eq!(store.ask(fetch(1)), Ok(vec![row(1, 1)]));
    spare.sql("select pg_promote()");
    for tick in 2..20 {
        assert_eq!(store.ask(write(tick, &[row(1, tick)])), Ok(Vec::new()));
        std::thread::sleep(Duration::from_millis(100));
    }
    assert_eq!(client(&config, PASSWORD).ask(fetch(1)), Ok(vec![row(1, 19)]));
}

#[test]
fn a_database_that_publishes_all_its_tables_confirms_reads() {
    let database = Database::start();
    database.client().found();
    database.sql("create publication everything for all tables");
    assert!(database.client().describe_saved().unwrap().is_some());
}

#[test]
fn a_row_that_no_standby_has_is_not_called_saved() {
    let (primary, standby) = primary_and_standby();
    let (store, is_saved) =
        (primary.client(), request(serial(0, 1, 9), Op::FetchSaved(SessionId(1))));
    standby.set_frozen(true);
    assert_eq!(store.ask(write(2, &[row(1, 2)])), Err(Unavailable));
    assert_eq!(insist(&store, &fetch(1)), Ok(vec![row(1, 2)]));
    assert_eq!(store.ask(is_saved.clone()), Err(Unavailable));
    assert!(store.describe_saved().is_err());
    standby.set_frozen(false);
    assert_eq!(insist(&store, &is_saved), Ok(vec![row(1, 2)]));
    assert!(store.describe_saved().unwrap().is_some());
}

#[test]
fn a_database_that_allows_no_standby_is_unsafe_whichever_it_names() {
    let mut database = Database::start();
    database.set("fsync", "on");
    database.set("max_wal_senders", "0");
    database.set("synchronous_standby_names", "*");
    database.restart();
    let config = Config { allow_unsafe_commits: false, ..database.config(&[&database]) };
    let why = client(&config, PASSWORD).unsafe_commits().unwrap().unwrap();
    assert!(why.to_string().contains("no synchronous standby"));
}
