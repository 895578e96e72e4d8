//! Events that the backend has not acknowledged outlast their cluster, in a backup or on its disks.

use std::cell::RefCell;
use std::fs;

use surefoot::server::api::{Event, EventsImport, Gap, UnreadEvents};

use super::*;

const PLAYERS: [u64; 3] = [1, 2, 3];

/// Has each player cross the plate until its state has had `count` events.
fn cross(admin: &AdminClient, count: u64) {
    std::thread::scope(|scope| {
        for session in PLAYERS {
            scope.spawn(move || {
                // On the plate it pushes on, so that it leaves, and can come back.
                let steer = |it: &State| way_to_plate(it).or(Some(0));
                play(&mut join(admin, session), steer, |it| it.events.count() >= count);
            });
        }
    });
    wait_until("they have left", || admin.online().unwrap() == 0);
}

/// All that is unread, with each player's events in the order in which they were given.
fn read(admin: &AdminClient) -> (Vec<Event>, Vec<Gap>, String) {
    let last = RefCell::new(None);
    wait_until("every shard answers", || {
        let asked = EventsRequest { wait_ms: Some(0), ..EventsRequest::default() };
        last.replace(admin.events(&asked).ok().filter(|it| it.missing_shards.is_empty()));
        last.borrow().is_some()
    });
    let mut answer = last.take().unwrap();
    answer.events.sort_by_key(|it| it.session);
    (answer.events, answer.gaps, answer.cursor)
}

fn acknowledge(admin: &AdminClient) {
    let asked = EventsRequest { acknowledge: Some(read(admin).2), wait_ms: Some(0), part: None };
    wait_until("nothing is unread", || admin.events(&asked).is_ok() && read(admin).0.is_empty());
}

fn cli(studio: &Studio, command: &str) -> String {
    run(studio.pointed(server().arg(command).arg(studio.path("backup"))), 0)
}

/// Leaves the store and `old-0` to `old-3` of a cluster that has ended.
fn forget_the_cluster(studio: &Studio) {
    fs::remove_dir_all(studio.path("coordinator")).unwrap();
    for id in 0..4 {
        fs::rename(studio.path(&format!("data-{id}")), studio.path(&format!("old-{id}"))).unwrap();
    }
}

/// Runs `adopt-store`, and then `save-disks` on these disks, if there are any. Gives what the last printed.
fn adopt(studio: &mut Studio, disks: &[u8], flags: &[&str]) -> String {
    studio.start_store(server);
    let store = studio.settings.iter().find_map(|it| it.strip_prefix("store.url=surefoot://"));
    wait_until("the store listens", || std::net::TcpStream::connect(store.unwrap()).is_ok());
    let in_new_cluster = |command: &mut Command| {
        command.args(studio.settings.iter().map(|it| format!("--set={it}")));
        command.arg(format!("--set=coordinator.dir={}", studio.path("coordinator").display()));
        run(studio.pointed(command.args(["--set=id=0", "--set=data=unused"])), 0)
    };
    let adopted = in_new_cluster(server().args(["adopt-store", "--yes", "--absent-are-stopped"]));
    assert!(adopted.contains("events"), "{adopted}");
    match disks {
        [] => adopted,
        _ => {
            let disks = disks.iter().map(|id| studio.path(&format!("old-{id}")));
            in_new_cluster(server().arg("save-disks").args(disks).args(flags))
        }
    }
}

/// The `old` events are all given, and each player's come before those that it has emitted since.
fn assert_come_first(admin: &AdminClient, old: &[Event]) {
    let (all, gaps, _) = read(admin);
    assert!(all.is_sorted_by_key(|it| (it.session, it.tick, it.index)), "{all:?}");
    let (earlier, later): (Vec<_>, Vec<_>) = all.into_iter().partition(|it| it.tick.era().0 == 0);
    assert_eq!(earlier, old);
    assert!(later.len() >= PLAYERS.len() && gaps.iter().all(|it| it.dropped == 0));
}

fn most_events(events: &[Event]) -> u64 {
    events.chunk_by(|a, b| a.session == b.session).map(<[_]>::len).max().unwrap() as u64
}

#[test]
fn a_backup_takes_unread_events_to_a_new_cluster_with_other_shards() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    cross(&admin, 2);
    let printed = cli(&studio, "backup");
    let (unread, ..) = read(&admin);
    assert!(
        unread.len() >= 6 && printed.contains(&format!("{} events", unread.len())),
        "{printed}"
    );
    studio.crash();
    forget_the_cluster(&studio);
    fs::remove_dir_all(studio.path("store")).unwrap();
    studio.settings.push("cluster.shards=5".into());

    let admin = studio.serve(server);
    (0..2).for_each(|_| _ = cli(&studio, "restore"));
    studio.restart(admin.locate(&[SessionId(1)]).unwrap()[0].owner.unwrap().server.0 as u8, server);
    cross(&admin, most_events(&unread) + 1);
    assert_come_first(&admin, &unread);
}

#[test]
fn a_restore_into_the_same_cluster_repeats_no_event_that_was_acknowledged() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    cross(&admin, 1);
    cli(&studio, "backup");
    let count = most_events(&read(&admin).0);
    acknowledge(&admin);
    cross(&admin, count + 1);
    let (unread, ..) = read(&admin);
    cli(&studio, "restore");
    assert_eq!(read(&admin).0, unread);
}

/// Backs up unread events, has `lose` drop them, and restores once later ones have been acknowledged.
/// Gives what is unread then.
fn restore_after_later_events(lose: fn(&mut Studio) -> AdminClient) -> (Vec<Event>, Vec<Gap>) {
    let mut studio = Studio::new();
    cross(&studio.serve(server), 1);
    let printed = cli(&studio, "backup");
    assert!(printed.contains("events that your backend has not acknowledged"), "{printed}");
    let admin = lose(&mut studio);
    let (events, gaps, _) = read(&admin);
    assert!(events.is_empty() && gaps.iter().any(|it| it.follows_loss), "{events:?} {gaps:?}");
    cross(&admin, 3);
    assert!(read(&admin).0.len() >= PLAYERS.len());
    acknowledge(&admin);
    cli(&studio, "restore");
    let (events, gaps, _) = read(&admin);
    (events, gaps)
}

#[test]
fn a_restore_revives_no_event_that_an_accepted_loss_has_dropped() {
    let (events, gaps) = restore_after_later_events(|studio| {
        (0..4).for_each(|id| studio.signal(id, "KILL"));
        (0..4).for_each(|id| fs::remove_dir_all(studio.path(&format!("data-{id}"))).unwrap());
        (0..4).for_each(|id| studio.restart(id, server));
        let admin = studio.client_of(0);
        wait_until("the loss is accepted", || {
            studio.pointed(&mut server()).args(["accept-loss", "--yes"]).output().unwrap();
            let asked = EventsRequest { wait_ms: Some(0), ..EventsRequest::default() };
            admin.events(&asked).is_ok_and(|it| it.missing_shards.is_empty())
        });
        admin
    });
    assert_eq!(events, []);
    assert!(!gaps.is_empty() && gaps.iter().all(|it| it.follows_loss), "{gaps:?}");
}

#[test]
fn a_restore_revives_no_event_that_an_adoption_has_dropped() {
    let (events, gaps) = restore_after_later_events(|studio| {
        studio.stop();
        forget_the_cluster(studio);
        adopt(studio, &[], &[]);
        studio.serve(server)
    });
    assert_eq!(events, []);
    assert!(!gaps.is_empty() && gaps.iter().all(|it| it.follows_loss), "{gaps:?}");
}

#[test]
fn an_import_of_events_that_cannot_be_this_shards_is_refused() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    cross(&admin, 1);
    cli(&studio, "backup");
    cli(&studio, "restore");
    let (before, shard) = (read(&admin).0, admin.cluster().unwrap().shard_of(SessionId(1)));
    let era = admin.status().unwrap().shards[usize::from(shard.0)].era;
    let sound = UnreadEvents { cursor: None, ..admin.export_events(shard).unwrap() };
    let spoilers: [fn(&mut UnreadEvents, &mut EventsImport); 5] = [
        |_, how| how.era.0 += 1,
        |it, how| it.events[0].tick = how.era.first_tick(),
        |it, _| it.events[0].hex = vec![0; 65],
        |it, _| it.events = vec![it.events[0].clone(); 4_097],
        |it, _| {
            it.events.extend(
                (0..9)
                    .map(SessionId)
                    .map(|session| Event { session, ..it.events[0].clone() })
                    .collect::<Vec<_>>(),
            )
        },
    ];
    for spoil in spoilers {
        let (mut unread, mut how) = (sound.clone(), EventsImport { era });
        spoil(&mut unread, &mut how);
        let refusal = admin.import_events(shard, &unread, how).unwrap_err();
        assert!(matches!(refusal, AdminError::Refused(status, _) if status == 400), "{refusal}");
    }
    assert_eq!(read(&admin).0, before);
}

#[test]
fn a_stop_tells_of_unread_events_and_an_adoption_carries_them_over_once() {
    let mut studio = Studio::new();
    let log = studio.path("log");
    let admin = studio.serve(|| {
        let mut server = server();
        server.stderr(fs::File::options().append(true).create(true).open(&log).unwrap());
        server
    });
    cross(&admin, 2);
    let (unread, ..) = read(&admin);
    studio.stop();
    assert!(fs::read_to_string(&log).unwrap().contains("has not acknowledged these events"));
    forget_the_cluster(&studio);
    let saved = adopt(&mut studio, &[0, 1, 2, 3], &[]);
    assert!(saved.contains(&format!("{} unread events", unread.len())), "{saved}");

    // That cluster ends too, before its first server has started.
    fs::remove_dir_all(studio.path("coordinator")).unwrap();
    adopt(&mut studio, &[], &[]);
    let admin = studio.serve(server);
    cross(&admin, most_events(&unread) + 1);
    assert_come_first(&admin, &unread);

    acknowledge(&admin);
    studio.stop();
    let admin = studio.serve(server);
    studio.kill_store();
    assert_eq!(read(&admin).0, []);
}

#[test]
fn after_a_stop_the_events_need_no_second_disk() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    cross(&admin, 2);
    let (unread, ..) = read(&admin);
    studio.stop();
    forget_the_cluster(&studio);
    adopt(&mut studio, &[0, 1, 2], &["--others-are-lost"]);
    let (events, gaps, _) = read(&studio.serve(server));
    assert!(events == unread && gaps.iter().all(|it| it.dropped == 0));
}

#[test]
fn after_a_crash_an_event_that_only_one_of_too_few_disks_holds_is_a_gap() {
    let mut studio = Studio::new();
    studio.settings.push("node.saved=disk".into());
    let admin = studio.serve(server);
    let mut player = join(&admin, 1);
    play(&mut player, way_to_plate, |it| it.events.count() > 0);
    let (unread, ..) = read(&admin);
    let shard = admin.cluster().unwrap().shard_of(SessionId(1));
    let status = admin.status().unwrap().shards.remove(shard.0.into());
    let members = status.leader.iter().chain(&status.followers);
    let members = Vec::from_iter(members.map(|it| it.server.0 as u8));
    studio.crash();
    forget_the_cluster(&studio);
    run(Command::new("cp").arg("-r").args([studio.path("store"), studio.path("copy")]), 0);

    for (disks, given, dropped) in [(&members[..], &unread[..], 0), (&members[..1], &[], 1)] {
        adopt(&mut studio, disks, &["--others-are-lost"]);
        let (events, gaps, _) = read(&studio.serve(server));
        assert_eq!((&events[..], gaps.iter().map(|it| it.dropped).sum()), (given, dropped));
        studio.crash();
        for dir in ["coordinator", "store", "data-0", "data-1", "data-2", "data-3"] {
            fs::remove_dir_all(studio.path(dir)).unwrap();
        }
        run(Command::new("cp").arg("-r").args([studio.path("copy"), studio.path("store")]), 0);
    }
}
