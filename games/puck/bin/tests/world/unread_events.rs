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
    set_the_cluster_aside(studio, 0);
}

/// The same, with the disks numbered from `first`.
fn set_the_cluster_aside(studio: &Studio, first: u8) {
    fs::remove_dir_all(studio.path("coordinator")).unwrap();
    for id in 0..4 {
        let old = studio.path(&format!("old-{}", first + id));
        fs::rename(studio.path(&format!("data-{id}")), old).unwrap();
    }
}

/// Starts the store, and runs a command for the new cluster. Gives what that printed.
fn before_the_start(studio: &mut Studio, command: &mut Command) -> String {
    studio.start_store(server);
    let store = studio.settings.iter().find_map(|it| it.strip_prefix("store.url=surefoot://"));
    wait_until("the store listens", || std::net::TcpStream::connect(store.unwrap()).is_ok());
    command.args(studio.settings.iter().map(|it| format!("--set={it}")));
    command.arg(format!("--set=coordinator.dir={}", studio.path("coordinator").display()));
    run(studio.pointed(command.args(["--set=id=0", "--set=data=unused"])), 0)
}

fn save_disks(studio: &mut Studio, disks: &[u8], flags: &[&str]) -> String {
    let disks = Vec::from_iter(disks.iter().map(|id| studio.path(&format!("old-{id}"))));
    before_the_start(studio, server().arg("save-disks").args(disks).args(flags))
}

/// Runs `adopt-store`, and then `save-disks` on these disks, if there are any. Gives what the last printed.
fn adopt(studio: &mut Studio, disks: &[u8], flags: &[&str]) -> String {
    let words = ["adopt-store", "--yes", "--absent-are-stopped"];
    let adopted = before_the_start(studio, server().args(words));
    assert!(adopted.contains("events"), "{adopted}");
    if disks.is_empty() { adopted } else { save_disks(studio, disks, flags) }
}

fn dropped(gaps: &[Gap]) -> usize {
    gaps.iter().map(|it| it.dropped as usize).sum()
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
fn a_second_backup_gives_its_later_events_although_the_first_and_a_strangers_have_been_read() {
    let mut studio = Studio::new();
    studio.settings.push("cluster.shards=1".into());
    let admin = studio.serve(server);
    cross(&admin, 1);
    cli(&studio, "backup");
    fs::rename(studio.path("backup"), studio.path("rehearsal")).unwrap();
    let (first, ..) = read(&admin);
    cross(&admin, most_events(&first) + 1);
    cli(&studio, "backup");
    let (mut later, ..) = read(&admin);
    later.retain(|it| !first.contains(it));
    assert!(later.len() >= PLAYERS.len());
    studio.crash();
    forget_the_cluster(&studio);
    fs::remove_dir_all(studio.path("store")).unwrap();

    let admin = studio.serve(server);
    play(&mut join(&admin, 9), way_to_plate, |it| it.events.count() > 0);
    wait_until("the stranger has left", || admin.online().unwrap() == 0);
    acknowledge(&admin);
    run(studio.pointed(server().arg("restore").arg(studio.path("rehearsal"))), 0);
    assert_eq!(read(&admin).0, first);
    acknowledge(&admin);
    studio.stop();
    let admin = studio.serve(server);
    cli(&studio, "restore");
    let (events, gaps, _) = read(&admin);
    assert_eq!((events, dropped(&gaps)), (later, 0));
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
    assert!(dropped(&gaps) >= PLAYERS.len(), "{gaps:?}");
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
fn after_a_crash_an_event_is_a_gap_if_the_missing_disks_could_have_had_a_later_leader() {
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

    let cases = [(&members[..], &unread[..], 0), (&members[..2], &[], 1), (&members[..1], &[], 1)];
    for (disks, given, dropped) in cases {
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

#[test]
fn the_events_of_two_clusters_are_kept_together_and_counted_before_anybody_asks() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    cross(&admin, 1);
    let (mut unread, ..) = read(&admin);
    studio.stop();
    forget_the_cluster(&studio);
    adopt(&mut studio, &[], &[]);
    let admin = studio.serve(server);
    cross(&admin, most_events(&unread) + 1);
    unread.extend(read(&admin).0);
    unread.sort_by_key(|it| it.session);
    studio.stop();
    set_the_cluster_aside(&studio, 4);

    adopt(&mut studio, &[4, 5, 6, 7], &[]);
    save_disks(&mut studio, &[0, 1, 2, 3], &["--accept-store-loss"]);
    save_disks(&mut studio, &[4], &["--others-are-lost"]);
    let admin = studio.serve(server);
    wait_until("the status counts them", || {
        admin.status().is_ok_and(|it| it.event_backlog().unread as usize == unread.len())
    });
    let (events, gaps, _) = read(&admin);
    assert_eq!((events, dropped(&gaps)), (unread, 0));
}

/// The store goes back to before `save-disks`, which had events to write and no players. `later` is the other copy.
fn start_on_a_store_that_has_lost_events(studio: &mut Studio) -> (AdminClient, Vec<Event>) {
    let admin = studio.serve(server);
    cross(&admin, 1);
    let (unread, ..) = read(&admin);
    studio.stop();
    forget_the_cluster(studio);
    adopt(studio, &[], &[]);
    studio.kill_store();
    run(Command::new("cp").arg("-r").args([studio.path("store"), studio.path("standby")]), 0);
    save_disks(studio, &[0, 1, 2, 3], &[]);
    studio.kill_store();
    fs::rename(studio.path("store"), studio.path("later")).unwrap();
    fs::rename(studio.path("standby"), studio.path("store")).unwrap();
    let admin = studio.serve(server);
    wait_until("the store is behind", || store_health(&admin) == "behind");
    (admin, unread)
}

fn store_health(admin: &AdminClient) -> serde_json::Value {
    json!(admin.status().ok().map(|it| it.store.health))
}

fn accept_the_stores_loss(studio: &Studio, admin: &AdminClient) {
    wait_until("the store is ready", || {
        studio.pointed(&mut server()).args(["accept-store-loss", "--yes"]).output().unwrap();
        store_health(admin) == "ready"
    });
}

#[test]
fn events_that_the_store_has_lost_are_counted_as_dropped() {
    let mut studio = Studio::new();
    let (admin, unread) = start_on_a_store_that_has_lost_events(&mut studio);
    accept_the_stores_loss(&studio, &admin);
    let (events, gaps, _) = read(&admin);
    assert_eq!((events, dropped(&gaps)), (Vec::new(), unread.len()));
}

#[test]
fn a_merge_brings_back_the_events_that_the_store_has_lost() {
    let mut studio = Studio::new();
    let (admin, unread) = start_on_a_store_that_has_lost_events(&mut studio);
    studio.merge(server, "later");
    accept_the_stores_loss(&studio, &admin);
    let (events, gaps, _) = read(&admin);
    assert_eq!((events, dropped(&gaps)), (unread, 0));
}

#[test]
fn a_deleted_players_events_are_a_gap_in_a_backup_which_two_restores_count_once() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    cross(&admin, 1);
    admin.delete(SessionId(2), "erase").unwrap();
    cli(&studio, "backup");
    let (deleted, others): (Vec<_>, Vec<_>) =
        read(&admin).0.into_iter().partition(|it| it.session == SessionId(2));
    assert!(!deleted.is_empty(), "the cluster itself still owes them to its backend");
    studio.crash();
    forget_the_cluster(&studio);
    fs::remove_dir_all(studio.path("store")).unwrap();

    let admin = studio.serve(server);
    (0..2).for_each(|_| _ = cli(&studio, "restore"));
    let (events, gaps, _) = read(&admin);
    assert_eq!((events, dropped(&gaps)), (others, deleted.len()));
}

#[test]
#[should_panic(expected = "new-cluster-reuses-keys")]
fn the_events_of_a_cluster_that_is_founded_anew_have_later_ticks_than_the_last_ones() {
    let mut studio = Studio::new();
    let [old, new] = [0, 4].map(|first_disk| {
        let admin = studio.serve(server);
        cross(&admin, 1);
        let era = read(&admin).0[0].tick.era();
        studio.crash();
        set_the_cluster_aside(&studio, first_disk);
        fs::remove_dir_all(studio.path("store")).unwrap();
        era
    });
    assert!(new > old, "new-cluster-reuses-keys: both count their ticks in {old:?}");
}
