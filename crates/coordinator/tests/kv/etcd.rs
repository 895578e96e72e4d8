//! etcd, through the loss of members, of its quorum and of its data; and with TLS and a password.

use std::path::Path;
use std::time::{Duration, Instant};

use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DnType, IsCa, KeyPair};
use rustix::process::Signal;
use surefoot_coordinator::Coordinator;
use surefoot_coordinator::{Config, Kv};
use surefoot_types::map::{ServerId, WorkerId};

use crate::etcd_cluster::{EtcdCluster, address};
use crate::{contract, member, time_a_failover, version, wait_until, write};

/// What is left of the 2 s limit after suspecting a server and moving its shards' logs.
const COORDINATORS_SHARE: Duration = Duration::from_millis(1_600);

fn connect(config: &Config) -> Kv {
    Kv::connect(config, None).unwrap()
}

/// Strikes the member that both clients prefer, and times a failover from that moment.
fn fail_over_without(leader: bool, signal: Signal) {
    let etcd = EtcdCluster::start(3);
    let victim = (etcd.leader() + usize::from(!leader)) % 3;
    let (writer, watcher) = (connect(&etcd.config(victim)), connect(&etcd.config(victim)));
    time_a_failover(&writer, &watcher);
    etcd.signal(victim, signal);
    let took = time_a_failover(&writer, &watcher);
    println!("512 writes after {signal:?}, leader {leader}: {took:?}");
    assert!(took < COORDINATORS_SHARE, "it took {took:?}");
}

#[test]
fn keeps_the_contract() {
    contract::check(&EtcdCluster::start(3).config(0));
}

#[test]
fn a_killed_leader_leaves_time_for_a_failover() {
    fail_over_without(true, Signal::KILL);
}

#[test]
fn a_frozen_leader_leaves_time_for_a_failover() {
    fail_over_without(true, Signal::STOP);
}

#[test]
fn a_frozen_follower_leaves_time_for_a_failover() {
    fail_over_without(false, Signal::STOP);
}

#[test]
fn without_a_quorum_it_says_so_and_later_catches_up() {
    let etcd = EtcdCluster::start(3);
    let kv = connect(&etcd.config(0));
    kv.settle(&write("key", 0, "before")).unwrap();
    (1..3).for_each(|member| etcd.signal(member, Signal::STOP));
    wait_until("it notices", || !kv.is_reachable());
    (1..3).for_each(|member| etcd.signal(member, Signal::CONT));
    connect(&etcd.config(1)).settle(&write("key", 1, "meanwhile")).unwrap();
    etcd.call("kv/compaction", r#"{"revision": 3}"#);
    wait_until("it catches up", || version(&kv, "key") == 2);
    assert_eq!(kv.settle(&write("key", 2, "after")).unwrap().value, "after");
}

#[test]
fn a_stall_shows_to_a_server_that_has_nothing_to_write() {
    let etcd = EtcdCluster::start(1);
    let kv = connect(&etcd.config(0));
    etcd.signal(0, Signal::STOP);
    let before = kv.overdue_writes();
    wait_until("it notices", || kv.overdue_writes() > before + 3);
}

#[test]
fn an_etcd_that_forgets_is_never_written_again() {
    let etcd = EtcdCluster::start(1);
    let kv = connect(&etcd.config(0));
    kv.settle(&write("key", 0, "value")).unwrap();
    etcd.call("kv/deleterange", r#"{"key": "AA==", "range_end": "AA=="}"#);
    wait_until("it notices", || !kv.is_reachable());
    let error = kv.settle(&write("other", 0, "value")).unwrap_err();
    assert!(format!("{error:#}").contains("etcd has lost `key`"), "{error:#}");
}

#[test]
fn one_member_that_comes_up_empty_does_not_end_the_use_of_the_others() {
    let mut etcd = EtcdCluster::start(3);
    let kv = connect(&etcd.config(0));
    kv.settle(&write("key", 0, "before")).unwrap();
    etcd.restart_as(2, "stray");
    std::thread::sleep(Duration::from_secs(5));
    etcd.restart_as(2, "m2");
    kv.settle(&write("key", 1, "after")).unwrap();
}

/// Both advertise etcd's default address for peers, from which it derives the cluster's ID.
#[test]
fn two_members_that_come_up_empty_with_one_id_do_not_end_the_use_of_etcd() {
    let mut etcd = EtcdCluster::start(3);
    let kv = connect(&etcd.config(0));
    kv.settle(&write("key", 0, "before")).unwrap();
    etcd.restart_as(1, "stray");
    etcd.restart_as(2, "another");
    std::thread::sleep(Duration::from_secs(3));
    etcd.restart_as(1, "m1");
    etcd.restart_as(2, "m2");
    kv.settle(&write("key", 1, "after")).unwrap();
}

/// The others are frozen for a moment, so the empty member is the first to answer.
#[test]
fn a_new_connection_does_not_believe_a_member_that_came_up_empty() {
    let mut etcd = EtcdCluster::start(3);
    connect(&etcd.config(0)).settle(&write("key", 0, "before")).unwrap();
    etcd.restart_as(2, "stray");
    (0..2).for_each(|member| etcd.signal(member, Signal::STOP));
    let config = etcd.config(2);
    let connecting = std::thread::spawn(move || {
        let kv = connect(&config);
        (version(&kv, "key"), kv)
    });
    std::thread::sleep(Duration::from_millis(200));
    (0..2).for_each(|member| etcd.signal(member, Signal::CONT));
    let (first_read, kv) = connecting.join().unwrap();
    assert_eq!(first_read, 1);
    kv.settle(&write("other", 0, "value")).unwrap();
    assert_eq!(version(&connect(&etcd.config(0)), "other"), 1);
}

/// A server that starts while the others are away writes its barrier there, before it is refused.
#[test]
fn a_member_that_came_up_empty_is_not_believed_for_a_barrier() {
    let mut etcd = EtcdCluster::start(3);
    let kv = connect(&etcd.config(0));
    kv.settle(&write("key", 0, "before")).unwrap();
    etcd.restart_as(2, "stray");
    (0..2).for_each(|member| etcd.signal(member, Signal::STOP));
    let starting = Coordinator::connect(&etcd.config(2), None).unwrap();
    starting.catch_up(WorkerId { server: ServerId(1), index: 0 }).unwrap();
    wait_until("ours is away", || !kv.is_reachable());
    std::thread::sleep(Duration::from_secs(1));
    (0..2).for_each(|member| etcd.signal(member, Signal::CONT));
    kv.settle(&write("key", 1, "after")).unwrap();
}

/// The only member has come up empty, and a write to it has been refused.
fn emptied() -> (EtcdCluster, Kv) {
    let mut etcd = EtcdCluster::start(1);
    let kv = connect(&etcd.config(0));
    kv.settle(&write("key", 0, "before")).unwrap();
    etcd.restart_as(0, "stray");
    wait_until("it notices", || !kv.is_reachable());
    let error = kv.settle(&write("other", 0, "value")).unwrap_err();
    assert!(format!("{error:#}").contains("has lost `key`"), "{error:#}");
    assert!(!kv.is_reachable() && connect(&etcd.config(0)).versions().is_empty());
    (etcd, kv)
}

#[test]
fn an_empty_etcd_in_the_place_of_the_only_member_is_given_up_once_somebody_fills_it() {
    let (etcd, kv) = emptied();
    connect(&etcd.config(0)).settle(&write("cluster", 0, "another")).unwrap();
    wait_until("it notices", || kv.has_given_up());
}

/// A new cluster uses the old one's names, and its versions begin where those did.
#[test]
fn an_empty_etcd_is_given_up_though_others_fill_it_up_to_the_same_versions() {
    let (etcd, kv) = emptied();
    connect(&etcd.config(0)).settle(&write("key", 0, "another")).unwrap();
    wait_until("it has looked again", || kv.has_given_up() || kv.is_reachable());
    assert!(kv.has_given_up(), "it is believed");
}

#[test]
fn an_etcd_that_came_up_empty_is_used_again_once_it_has_its_data_back() {
    let (mut etcd, kv) = emptied();
    etcd.restart_as(0, "m0");
    assert_eq!(version(&connect(&etcd.config(0)), "key"), 1);
    kv.settle(&write("key", 1, "after")).unwrap();
}

#[test]
fn a_snapshot_of_many_pages_is_whole_and_large_writes_are_split() {
    let etcd = EtcdCluster::start(1);
    let writer = connect(&etcd.config(0));
    // A hundred of the large ones are more than etcd takes in one request.
    let value = |number: u32| "x".repeat(if number < 100 { 40_000 } else { 1 });
    let writes = Vec::from_iter((0..2_500).map(|it| write(&format!("key/{it:04}"), 0, &value(it))));
    wait_until("all are written", || {
        writes.iter().for_each(|it| writer.write(it.clone()));
        std::thread::sleep(Duration::from_millis(100));
        writer.versions().len() == writes.len()
    });
    assert_eq!(connect(&etcd.config(0)).versions(), writer.versions());
}

#[test]
fn only_the_end_of_every_connection_is_a_break() {
    let mut etcd = EtcdCluster::start(3);
    // The others are found by asking this one.
    let kv = connect(&Config::etcd(etcd.config(0).etcd.into_iter().take(1)));
    let breaks = kv.breaks();
    for member in [0, 1, 2, 0] {
        // Nothing shows when it has connected again, which it tries five times a second.
        std::thread::sleep(Duration::from_secs(2));
        etcd.restart(member);
        kv.settle(&write("key", version(&kv, "key"), "value")).unwrap();
    }
    assert_eq!(kv.breaks(), breaks);
    (0..3).for_each(|member| etcd.signal(member, Signal::STOP));
    wait_until("it notices", || !kv.is_reachable());
    kv.write(write("queued", 0, "value"));
    etcd.restart_all();
    kv.settle(&write("key", version(&kv, "key"), "value")).unwrap();
    assert_eq!((kv.breaks(), kv.get("queued")), (breaks + 1, None));
}

#[test]
fn a_write_from_before_a_break_is_dropped() {
    let mut etcd = EtcdCluster::start(1);
    let kv = connect(&etcd.config(0));
    let breaks = kv.breaks();
    etcd.restart(0);
    wait_until("it is back", || kv.breaks() > breaks);
    kv.write_before_break(breaks, write("late", 0, "value"));
    kv.settle(&write("key", 0, "value")).unwrap();
    assert_eq!(connect(&etcd.config(0)).get("late"), None);
}

#[test]
fn nobody_waits_for_a_write_from_before_a_break() {
    let mut etcd = EtcdCluster::start(1);
    let kv = connect(&etcd.config(0));
    let breaks = kv.breaks();
    etcd.restart(0);
    wait_until("it is back", || kv.breaks() > breaks);
    let failure = kv.settle_before_break(breaks, &write("late", 0, "value")).unwrap_err();
    assert_eq!(failure.root_cause().to_string(), "it has restarted meanwhile");
}

#[test]
fn an_etcd_that_refuses_writes_is_not_reachable_though_nobody_writes() {
    let etcd =
        EtcdCluster::start_with(1, tempfile::tempdir().unwrap(), false, &["--max-txn-ops=1"]);
    let kv = connect(&etcd.config(0));
    wait_until("it notices", || !kv.is_reachable());
    let trouble = kv.trouble().unwrap();
    assert!(trouble.contains("refuses writes: etcdserver: too many operations"), "{trouble}");
}

/// Older releases of etcd check neither the quota nor the permissions of a nested transaction.
fn assert_writes_or_says(kv: &Kv, why: &str) {
    kv.write(write("key", 0, "value"));
    wait_until("it writes or says why not", || {
        version(kv, "key") == 1 || kv.trouble().is_some_and(|it| it.contains(why))
    });
    println!("{:?}", kv.trouble());
}

#[test]
fn a_full_etcd_is_reachable_only_while_it_takes_writes() {
    let etcd = EtcdCluster::start(1);
    let kv = connect(&etcd.config(0));
    etcd.call("maintenance/alarm", r#"{"action": "ACTIVATE", "alarm": "NOSPACE"}"#);
    assert_writes_or_says(&kv, "space exceeded");
    etcd.call("maintenance/alarm", r#"{"action": "DEACTIVATE", "alarm": "NOSPACE"}"#);
    wait_until("it is reachable", || kv.is_reachable());
}

#[test]
fn a_user_who_may_only_read_finds_etcd_reachable_only_if_it_takes_writes() {
    let etcd = EtcdCluster::start(1);
    add_user(&etcd, "READ");
    let config = Config { user: Some("game".into()), ..etcd.config(0) };
    assert_writes_or_says(&Kv::connect(&config, Some("sesame")).unwrap(), "permission denied");
}

#[test]
fn spent_keys_are_deleted_and_that_is_no_loss() {
    let etcd = EtcdCluster::start(1);
    let (coordinator, kv) =
        (Coordinator::connect(&etcd.config(0), None).unwrap(), connect(&etcd.config(0)));
    let [retired, _] = [1, 2].map(|id| coordinator.register(member(id), [].into(), "").unwrap());
    for key in ["floor/2", "floors/2/0", "barrier/1.0", "bookmark/1", "barrier/2.0", "crash/1"] {
        kv.settle(&write(key, 0, "null")).unwrap();
    }
    assert!(coordinator.retire(&retired).unwrap());
    let kept = ["barrier/2.0", "crash/1", "member/1", "member/2"];
    wait_until("they are gone", || kv.versions().keys().eq(kept));
    assert!(connect(&etcd.config(0)).versions().keys().eq(kept));
    kv.settle(&write("key", 0, "value")).unwrap();
}

/// Writes an authority's certificate, and one that it has signed for etcd and its clients.
fn write_certificates(dir: &Path) {
    let mut authority = CertificateParams::default();
    authority.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    authority.distinguished_name.push(DnType::CommonName, "authority");
    let authority = CertifiedIssuer::self_signed(authority, KeyPair::generate().unwrap()).unwrap();
    let (key, names) = (KeyPair::generate().unwrap(), [address(0, 0).ip().to_string()]);
    let cert = CertificateParams::new(names).unwrap().signed_by(&key, &authority).unwrap();
    for (name, pem) in [("ca", authority.pem()), ("cert", cert.pem()), ("key", key.serialize_pem())]
    {
        std::fs::write(dir.join(name).with_extension("pem"), pem).unwrap();
    }
}

/// Turns passwords on. The user `game` has this permission on our keys, and none on any other.
fn add_user(etcd: &EtcdCluster, permission: &str) {
    etcd.call("auth/user/add", r#"{"name": "root", "password": "unused"}"#);
    etcd.call("auth/role/add", r#"{"name": "root"}"#);
    etcd.call("auth/user/grant", r#"{"user": "root", "role": "root"}"#);
    etcd.call("auth/user/add", r#"{"name": "game", "password": "sesame"}"#);
    etcd.call("auth/role/add", r#"{"name": "game"}"#);
    // From "surefoot/" to "surefoot0", and nothing else.
    let range = r#""key": "c3VyZWZvb3Qv", "range_end": "c3VyZWZvb3Qw""#;
    let grant = format!(r#"{{"name": "game", "perm": {{"permType": "{permission}", {range}}}}}"#);
    etcd.call("auth/role/grant", &grant);
    etcd.call("auth/user/grant", r#"{"user": "game", "role": "game"}"#);
    etcd.call("auth/enable", "{}");
}

#[test]
fn renewed_certificates_are_read_at_the_next_dial() {
    let dir = tempfile::tempdir().unwrap();
    write_certificates(dir.path());
    let mut etcd = EtcdCluster::start_with(1, dir, true, &[]);
    let kv = connect(&etcd.tls_config());
    write_certificates(etcd.dir.path());
    etcd.restart_all();
    kv.settle(&write("key", 0, "value")).unwrap();
}

#[test]
fn works_with_tls_and_a_password() {
    let dir = tempfile::tempdir().unwrap();
    write_certificates(dir.path());
    let etcd = EtcdCluster::start_with(1, dir, true, &[]);
    add_user(&etcd, "READWRITE");
    let config = Config { user: Some("game".into()), ..etcd.tls_config() };
    let [writer, watcher] = [(); 2].map(|()| Kv::connect(&config, Some("sesame")).unwrap());
    time_a_failover(&writer, &watcher);
    let error = format!("{:#}", Kv::connect(&config, Some("hunter2")).err().unwrap());
    assert!(error.contains("authentication failed") && !error.contains("hunter2"), "{error}");
}

/// Such a token expires however often it is used.
#[test]
fn the_expiry_of_a_json_web_token_leaves_time_for_a_failover() {
    let dir = tempfile::tempdir().unwrap();
    std::fs::write(dir.path().join("jwt"), [7; 32]).unwrap();
    let tokens = "--auth-token=jwt,priv-key=jwt,sign-method=HS256,ttl=4s";
    let etcd = EtcdCluster::start_with(1, dir, false, &[tokens, "--bcrypt-cost=4"]);
    etcd.call("auth/user/add", r#"{"name": "root", "password": "sesame"}"#);
    etcd.call("auth/role/add", r#"{"name": "root"}"#);
    etcd.call("auth/user/grant", r#"{"user": "root", "role": "root"}"#);
    etcd.call("auth/enable", "{}");
    let config = Config { user: Some("root".into()), ..etcd.config(0) };
    let (kv, started) = (Kv::connect(&config, Some("sesame")).unwrap(), Instant::now());
    while started.elapsed() < Duration::from_secs(6) {
        let asked_at = Instant::now();
        kv.settle(&write("key", version(&kv, "key"), "value")).unwrap();
        assert!(asked_at.elapsed() < COORDINATORS_SHARE, "it took {:?}", asked_at.elapsed());
    }
    assert_eq!(kv.breaks(), 1, "a new login was taken for a restore");
}

#[test]
fn a_password_may_be_given_before_etcd_asks_for_it() {
    let etcd = EtcdCluster::start(1);
    let config = Config { user: Some("game".into()), ..etcd.config(0) };
    let kv = Kv::connect(&config, Some("sesame")).unwrap();
    kv.settle(&write("key", 0, "before")).unwrap();
    add_user(&etcd, "READWRITE");
    kv.settle(&write("key", 1, "after")).unwrap();
}

#[test]
fn members_that_are_added_later_are_followed() {
    let mut etcd = EtcdCluster::start(1);
    let kv = connect(&etcd.config(0));
    time_a_failover(&kv, &kv);
    (0..2).for_each(|_| etcd.grow());
    wait_until("both are followed", || etcd.is_watched(1) && etcd.is_watched(2));
    etcd.signal(0, Signal::KILL);
    time_a_failover(&kv, &kv);
}

#[test]
fn a_cluster_whose_prefix_begins_with_ours_is_ignored() {
    let etcd = EtcdCluster::start(1);
    let ours = Coordinator::connect(&etcd.config(0), None).unwrap();
    let mut theirs = surefoot_coordinator::Versions::new();
    for more in ["cluster-2/", "0", "shard/"] {
        let other = connect(&Config { prefix: format!("surefoot/{more}"), ..etcd.config(0) });
        for key in ["cluster", "barrier/1.0"] {
            other.settle(&write(key, 0, "1")).unwrap();
            theirs.insert(format!("{more}{key}"), 1);
        }
    }
    // That is `surefoot/0barrier/1.0`.
    etcd.call("kv/deleterange", r#"{"key": "c3VyZWZvb3QvMGJhcnJpZXIvMS4w"}"#);
    ours.catch_up(WorkerId { server: ServerId(1), index: 0 }).unwrap();
    assert!(ours.versions().is_empty() && !ours.is_given_up());
    assert_eq!(ours.lost_write(&theirs), None);
}

#[test]
fn a_nested_cluster_that_has_admitted_a_build_can_be_removed() {
    let etcd = EtcdCluster::start(1);
    let ours = Coordinator::connect(&etcd.config(0), None).unwrap();
    let catch_up = || ours.catch_up(WorkerId { server: ServerId(1), index: 0 }).unwrap();
    for more in ["staging/", "0"] {
        let other = connect(&Config { prefix: format!("surefoot/{more}"), ..etcd.config(0) });
        other.settle(&write("admitted/open", 0, "true")).unwrap();
    }
    catch_up();
    // Those are the two keys.
    for key in ["c3VyZWZvb3Qvc3RhZ2luZy9hZG1pdHRlZC9vcGVu", "c3VyZWZvb3QvMGFkbWl0dGVkL29wZW4="] {
        etcd.call("kv/deleterange", &format!(r#"{{"key": "{key}"}}"#));
    }
    catch_up();
    assert!(!ours.is_given_up());
}
