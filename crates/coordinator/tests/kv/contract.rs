//! What must hold of any back end.

use std::collections::BTreeSet;
use std::sync::mpsc;
use std::thread::scope;

use surefoot_coordinator::{Config, Coordinator, Kv};

use crate::{member, time_a_failover, version, wait_until, write};

pub fn check(config: &Config) {
    each_version_has_one_winner(config);
    writes_in_one_batch_are_independent(config);
    a_subscriber_gets_the_past_and_then_the_changes(config);
    twins_never_share_an_incarnation(config);
    let took = time_a_failover(&connect(config), &connect(config));
    println!("512 writes with no fault: {took:?}");
}

fn connect(config: &Config) -> Kv {
    Kv::connect(config, None).unwrap()
}

fn each_version_has_one_winner(config: &Config) {
    let race = |name: &str| {
        let kv = connect(config);
        let attempt = |_| kv.settle(&write("race", version(&kv, "race"), name)).unwrap();
        (0..40).map(attempt).collect::<Vec<_>>()
    };
    let seen = scope(|it| ["a", "b", "c"].map(|name| it.spawn(|| race(name))).map(|it| it.join()));
    let seen: Vec<_> = seen.into_iter().flat_map(Result::unwrap).collect();
    let versions: BTreeSet<_> = seen.iter().map(|it| it.version).collect();
    let values: BTreeSet<_> = seen.iter().map(|it| (it.version, &it.value)).collect();
    assert_eq!(versions.len(), values.len(), "one version had two values");
    assert_eq!(Some(&version(&connect(config), "race")), versions.last());
}

fn writes_in_one_batch_are_independent(config: &Config) {
    let (first, second) = (connect(config), connect(config));
    first.settle(&write("batch/taken", 0, "first")).unwrap();
    second.write(write("batch/taken", 0, "second"));
    second.write(write("batch/future", 7, "second"));
    assert_eq!(second.settle(&write("batch/free", 0, "second")).unwrap().value, "second");
    let fresh = connect(config);
    assert_eq!(fresh.get("batch/taken").unwrap().value, "first");
    assert_eq!(fresh.get("batch/future"), None);
}

fn a_subscriber_gets_the_past_and_then_the_changes(config: &Config) {
    let writer = connect(config);
    writer.settle(&write("watched", 0, "old")).unwrap();
    let (reader, (sender, heard)) = (connect(config), mpsc::channel());
    reader.subscribe(move |entry| {
        if entry.key == "watched" {
            sender.send(entry.value.clone()).unwrap();
        }
    });
    writer.settle(&write("watched", 1, "new")).unwrap();
    wait_until("the reader hears", || version(&reader, "watched") == 2);
    assert_eq!(heard.try_iter().collect::<Vec<_>>(), ["old", "new"]);
}

fn twins_never_share_an_incarnation(config: &Config) {
    let config = Config { prefix: "twins/".into(), ..config.clone() };
    let twins = [(); 6].map(|()| Coordinator::connect(&config, None).unwrap());
    let register =
        |twin: &Coordinator| twin.register(member(1), [].into(), "").unwrap().incarnation;
    let won =
        scope(|it| twins.each_ref().map(|twin| it.spawn(|| register(twin))).map(|it| it.join()));
    assert_eq!(won.into_iter().map(Result::unwrap).collect::<BTreeSet<_>>().len(), twins.len());
}
