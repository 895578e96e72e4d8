//! The log of facts in the real stores, and the mirrors that servers keep of it.

use surefoot_facts::{Mirror, PAGE_RECORDS, Page, Value};
use surefoot_game::Region;
use surefoot_store::{Client, FactsPort};
use surefoot_types::store::Failure;

use crate::database::Database;
use crate::embedded::Embedded;
use crate::subject::{CLUSTER, Subject};

pub const HOUR_US: u64 = 3_600_000_000;

pub fn catch_up(mirror: &mut Mirror, port: &mut FactsPort) -> Vec<String> {
    port.catch_up(CLUSTER, mirror).unwrap()
}

fn change(name: &str, byte: Option<u8>) -> (String, Option<Value>) {
    let value = |byte| Value { region: Region::EVERYWHERE, game_version: 1, bytes: vec![byte] };
    (name.into(), byte.map(value))
}

pub fn write(mirror: &mut Mirror, port: &mut FactsPort, at_us: u64, all: &[(&str, Option<u8>)]) {
    write_in(mirror, port, (1, at_us), all)
}

pub fn write_in(
    mirror: &mut Mirror,
    port: &mut FactsPort,
    (term, at_us): (u64, u64),
    all: &[(&str, Option<u8>)],
) {
    catch_up(mirror, port);
    let append = mirror.append(CLUSTER, term, at_us, all.iter().map(|it| change(it.0, it.1)));
    port.append(append.clone()).unwrap();
    mirror.take(Page { head: append.head, records: append.records });
    catch_up(mirror, port);
}

/// Does what a server does with a store that may be behind its mirror.
pub fn replace(mirror: &mut Mirror, port: &mut FactsPort) {
    catch_up(mirror, port);
    mirror.replacement(CLUSTER, PAGE_RECORDS).into_iter().for_each(|it| port.append(it).unwrap());
    catch_up(mirror, port);
    assert!(mirror.behind().is_none());
}

pub fn contents(mirror: &Mirror) -> Vec<(&str, u8)> {
    mirror.after("").map(|it| (&*it.name, it.value.as_ref().unwrap().bytes[0])).collect()
}

pub fn fresh_mirror(port: &mut FactsPort) -> Mirror {
    let mut mirror = Mirror::default();
    catch_up(&mut mirror, port);
    mirror
}

fn only_a_current_mirror_of_the_right_cluster_can_write(port: &mut FactsPort) {
    let (mut ours, stale) = (Mirror::default(), fresh_mirror(port));
    let names = Vec::from_iter((0..=PAGE_RECORDS).map(|nth| format!("\"é{nth}")));
    write(&mut ours, port, 1, &Vec::from_iter(names.iter().map(|it| (&**it, Some(1)))));
    assert_eq!(contents(&fresh_mirror(port)).len(), names.len());
    for (mirror, cluster) in [(&stale, CLUSTER), (&ours, 5)] {
        let refusal = port.append(mirror.append(cluster, 1, HOUR_US, [change("late", Some(1))]));
        assert_eq!(refusal.unwrap_err().failure, Failure::Superseded);
    }
    assert_eq!(port.read(5, 0).unwrap_err().failure, Failure::Foreign);
    write(&mut ours, port, 2, &Vec::from_iter(names.iter().map(|it| (&**it, None))));
    assert_eq!(contents(&fresh_mirror(port)), []);
}

fn a_mirror_that_was_long_away_brings_no_deleted_fact_back(port: &mut FactsPort) {
    let mut ours = Mirror::default();
    write(&mut ours, port, 2 * HOUR_US, &[("kept", Some(1)), ("gone", Some(1))]);
    let mut away = fresh_mirror(port);
    write(&mut ours, port, 3 * HOUR_US, &[("gone", None)]);
    write(&mut ours, port, 5 * HOUR_US, &[("new", Some(2))]);
    assert_eq!(port.read(CLUSTER, 0).unwrap().records.len(), 3, "two facts, and the term");
    assert_eq!(catch_up(&mut away, port), ["gone", "new"]);
    assert_eq!(contents(&away), [("kept", 1), ("new", 2)]);
    assert!(away.behind().is_none());
}

/// `old` stands for the first store, put back to an earlier copy.
fn a_mirror_mends_a_store_that_went_back(port: &mut FactsPort, old: &mut FactsPort) {
    let mut ours = Mirror::default();
    write(&mut ours, port, 6 * HOUR_US, &[("kept", Some(3)), ("deleted", None)]);
    let mut restarted = Mirror::default();
    write(&mut restarted, old, HOUR_US, &[("kept", Some(1)), ("deleted", Some(1))]);
    assert!(catch_up(&mut ours, old).is_empty() && ours.behind().is_some());
    replace(&mut ours, old);
    catch_up(&mut restarted, old);
    for mirror in [ours, restarted, fresh_mirror(old)] {
        assert_eq!(contents(&mirror), [("kept", 3), ("new", 2)]);
        assert!(mirror.behind().is_none());
    }
}

fn borrowed(lender: &Mirror) -> Mirror {
    let mut borrower = Mirror::default();
    borrower.take_loan(lender.lend(borrower.head()));
    borrower
}

#[test]
fn a_store_that_went_back_by_hours_brings_no_deleted_fact_back() {
    let stores = [(); 2].map(|()| Embedded::start());
    let clients = stores.each_ref().map(Embedded::client);
    clients.iter().for_each(Subject::found);
    let ([mut port, mut old], mut ours) =
        (clients.each_ref().map(FactsPort::new), Mirror::default());
    for (mirror, port) in [(&mut ours, &mut port), (&mut Mirror::default(), &mut old)] {
        write(mirror, port, HOUR_US, &[("kept", Some(1)), ("gone", Some(1))]);
    }
    write(&mut ours, &mut port, 2 * HOUR_US, &[("gone", None)]);
    write(&mut ours, &mut port, 4 * HOUR_US, &[("new", Some(2))]);
    let mut borrower = borrowed(&ours);
    catch_up(&mut borrower, &mut old);
    replace(&mut ours, &mut old);
    for mirror in [ours, borrower, fresh_mirror(&mut old)] {
        assert_eq!(contents(&mirror), [("kept", 1), ("new", 2)]);
    }
}

#[test]
fn a_repair_hides_no_later_change_and_a_loan_brings_that() {
    let stores = [(); 2].map(|()| Embedded::start());
    let clients = stores.each_ref().map(Embedded::client);
    clients.iter().for_each(Subject::found);
    let [mut port, mut old] = clients.each_ref().map(FactsPort::new);
    let mut writer = Mirror::default();
    write(&mut writer, &mut port, HOUR_US, &[("purged", Some(1))]);
    let mut long_away = fresh_mirror(&mut port);
    write(&mut writer, &mut port, 2 * HOUR_US, &[("purged", None)]);
    write(&mut writer, &mut port, 4 * HOUR_US, &[("kept", Some(1)), ("gone", Some(1))]);
    let mut behind = fresh_mirror(&mut port);
    write(&mut writer, &mut port, 4 * HOUR_US + 9, &[("gone", None)]);

    replace(&mut behind, &mut old);
    assert!(fresh_mirror(&mut old).tip() < writer.tip());

    assert!(behind.take_loan(writer.lend(behind.head())).contains(&"gone".into()));
    replace(&mut behind, &mut old);
    assert!(long_away.take_loan(writer.lend(long_away.head())).contains(&"purged".into()));
    for mirror in [behind, long_away, fresh_mirror(&mut old)] {
        assert_eq!((contents(&mirror), mirror.tip()), (vec![("kept", 1)], writer.tip()));
    }
}

/// A store with three pages of lasting facts, and the mirror that wrote them.
pub fn large_world() -> (Embedded, FactsPort, Mirror) {
    let store = Embedded::start();
    store.client().found();
    let (mut port, mut writer) = (FactsPort::new(&store.client()), Mirror::default());
    let names = Vec::from_iter((0..=2 * PAGE_RECORDS).map(|nth| nth.to_string()));
    write(&mut writer, &mut port, 1, &Vec::from_iter(names.iter().map(|it| (&**it, Some(1)))));
    (store, port, writer)
}

#[test]
fn a_mirror_reads_a_large_world_once_although_every_change_purges_a_deletion() {
    let (_store, mut port, mut writer) = large_world();
    for nth in 0..3 {
        write(&mut writer, &mut port, HOUR_US + 10 * nth, &[(&format!("fire-{nth}"), None)]);
    }
    let mut reader = Mirror::default();
    for nth in 0..3 {
        write(&mut writer, &mut port, 2 * HOUR_US + 10 * nth + 1, &[(&nth.to_string(), None)]);
        assert_eq!(writer.head().purged, HOUR_US + 10 * nth);
        reader.take(port.read(CLUSTER, reader.position()).unwrap());
    }
    assert!(reader.is_current() && contents(&reader) == contents(&writer));
}

#[test]
fn a_mirror_shows_no_half_of_a_reading_and_misses_no_deletion_that_is_purged_during_it() {
    let (_store, mut port, mut writer) = large_world();
    let mut reader = Mirror::default();
    reader.take(port.read(CLUSTER, 0).unwrap());
    assert_eq!(contents(&borrowed(&reader)).len(), 0);
    write(&mut writer, &mut port, HOUR_US, &[("0", None)]);
    write(&mut writer, &mut port, 3 * HOUR_US, &[("new", Some(2))]);
    catch_up(&mut reader, &mut port);
    assert!(reader.behind().is_none() && contents(&reader) == contents(&writer));
}

fn keeps_facts(stores: [Client; 2]) {
    let [mut port, mut old] = stores.each_ref().map(FactsPort::new);
    assert_eq!(port.read(CLUSTER, 0).unwrap_err().failure, Failure::Empty);
    stores.iter().for_each(Subject::found);
    only_a_current_mirror_of_the_right_cluster_can_write(&mut port);
    a_mirror_that_was_long_away_brings_no_deleted_fact_back(&mut port);
    a_mirror_mends_a_store_that_went_back(&mut port, &mut old);
}

#[test]
fn the_embedded_store_keeps_facts() {
    let stores = [(); 2].map(|()| Embedded::start());
    keeps_facts(stores.each_ref().map(Embedded::client));
}

#[test]
fn postgres_keeps_facts() {
    let databases = [(); 2].map(|()| Database::start());
    keeps_facts(databases.each_ref().map(Database::client));
}

#[test]
fn no_store_is_founded_in_a_database_that_cannot_hold_every_name() {
    let database = Database::start();
    for encoding in ["LATIN1", "UTF8", "SQL_ASCII"] {
        database.sql_in("postgres", "drop database surefoot with (force)");
        let options = format!("owner surefoot encoding '{encoding}' template template0");
        database.sql_in("postgres", &format!("create database surefoot {options}"));
        let client = database.client();
        if let Err(why) = client.assign(&crate::subject::founding(CLUSTER)) {
            assert!(why.to_string().contains("encoding is LATIN1"), "{why}");
            continue;
        }
        let mut port = FactsPort::new(&client);
        write(&mut Mirror::default(), &mut port, 1, &[("門", Some(1))]);
        assert_eq!(contents(&fresh_mirror(&mut port)), [("門", 1)]);
    }
}
