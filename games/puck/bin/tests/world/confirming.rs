//! A change of facts is confirmed only once two servers hold it and have noted it, and shard 0 has logged it.

use super::*;

fn put(studio: &Studio, from: u64) -> Result<Vec<Fact>, AdminError> {
    studio.client_of(0).change_facts([door("door", OpenDoor::region(), WorldTime(from))])
}

/// The leader and the followers of shard 0, as that server knows them.
fn replicas(studio: &Studio, asked: u8) -> Vec<u8> {
    let shard = studio.client_of(asked).status().unwrap().shards.remove(0);
    shard.leader.into_iter().chain(shard.followers).map(|it| it.server.0 as u8).collect()
}

#[test]
fn a_change_rides_out_the_loss_of_shard_0s_leader_and_is_refused_while_that_shard_is_stalled() {
    let mut studio = Studio::new();
    studio.serve(server);
    let leader = replicas(&studio, 0)[0];
    let asked = (0..4).find(|id| !replicas(&studio, 0).contains(id)).unwrap();
    let put = |from| {
        studio.client_of(asked).change_facts([door("door", OpenDoor::region(), WorldTime(from))])
    };
    wait_until("a change is confirmed", || put(1).is_ok());
    studio.signal(leader, "STOP");
    put(2).unwrap();
    studio.signal(leader, "CONT");
    wait_until("it has three replicas", || replicas(&studio, asked).len() == 3);
    wait_until("all give facts", || (0..4).all(|id| studio.client_of(id).facts().is_ok()));
    // The two that are left can hold the change, so only the shard is lacking.
    let all = replicas(&studio, asked);
    all[..2].iter().for_each(|id| studio.signal(*id, "STOP"));
    let refused = refusal(studio.client_of(all[2]).change_facts([("door".into(), None)]));
    assert!(refused.contains("shard 0 is stalled"), "{refused}");
}

#[test]
fn another_server_stands_in_for_a_broken_disk_and_with_three_broken_no_change_is_confirmed() {
    let mut studio = Studio::new();
    studio.serve(server);
    wait_until("a change is confirmed", || put(&studio, 1).is_ok());
    wait_until("all have noted it", || (0..4).all(|id| note_of(&studio, id).is_some()));
    let notes = [0, 1, 2, 3].map(|id| note_of(&studio, id).unwrap());
    let spoil = |note: &PathBuf| {
        std::fs::remove_file(note).and_then(|()| std::fs::create_dir(note)).unwrap();
    };
    spoil(&notes[0]);
    wait_until("the three others confirm one", || put(&studio, 2).is_ok());
    spoil(&notes[1]);
    wait_until("the last two confirm one", || put(&studio, 3).is_ok());
    spoil(&notes[2]);
    assert!(refusal(put(&studio, 4)).contains("too few servers could note it"));
}

#[test]
fn a_change_reaches_every_player_although_its_server_and_the_store_fail_at_once() {
    let mut studio = Studio::new();
    let admin = studio.serve(server);
    let mut players = Vec::from_iter((1..=8).map(|session| join(&admin, session)));
    players.iter_mut().for_each(|player| _ = play(player, |_| None, |_| true));
    // In one round, some other server might happen to poll the store before it dies.
    for from in 1..=8 {
        studio.start_store(server);
        wait_until("all use the store", || (0..4).all(|id| studio.client_of(id).facts().is_ok()));
        wait_until("all is protected", || admin.status().is_ok_and(|it| it.is_protected()));
        wait_until("the change is confirmed", || put(&studio, from).is_ok());
        studio.kill_store();
        studio.signal(0, "STOP");
        for player in &mut players {
            play(player, |_| None, |it| it.world.facts().any(|door| door.from.0 == from));
        }
        studio.signal(0, "CONT");
    }
}

#[test]
fn an_acceptance_with_no_edits_needs_no_other_server() {
    let mut studio = Studio::new();
    studio.serve(server);
    wait_until("a change is confirmed", || put(&studio, 1).is_ok());
    (1..4).for_each(|id| studio.signal(id, "STOP"));
    refusal(put(&studio, 2));
    studio.client_of(0).accept_loss_of_facts().unwrap();
}

#[test]
fn servers_that_have_lost_their_disks_do_not_vouch_for_an_old_store() {
    let mut studio = Studio::new();
    studio.serve(server);
    wait_until("a change is confirmed", || put(&studio, 1).is_ok());
    let [file, old] = ["store/players.redb", "old"].map(|it| studio.path(it));
    studio.kill_store();
    std::fs::copy(&file, &old).unwrap();
    studio.start_store(server);
    wait_until("all use the store", || (0..4).all(|id| studio.client_of(id).facts().is_ok()));
    studio.signal(0, "STOP");
    let shut = [door("door", OpenDoor::region(), WorldTime(2))];
    wait_until("the three others confirm one", || {
        studio.client_of(3).change_facts(shut.clone()).is_ok()
    });
    studio.crash();
    std::fs::copy(&old, &file).unwrap();
    for id in [1, 2] {
        std::fs::remove_dir_all(studio.path(&format!("data-{id}"))).unwrap();
    }
    studio.start(server, 3);
    assert_in_doubt(&studio, [0, 1, 2]);
}

#[test]
fn a_new_server_does_not_vouch_for_an_old_store() {
    let (mut studio, started) = (Studio::new(), std::cell::Cell::new(0));
    studio.settings.push("node.founding_servers=3".into());
    // The store and three servers start, and the fourth does not yet.
    studio.start(
        || if started.replace(started.get() + 1) < 4 { server() } else { Command::new("true") },
        4,
    );
    wait_until("a change is confirmed", || put(&studio, 1).is_ok());
    let [file, old] = ["store/players.redb", "old"].map(|it| studio.path(it));
    wait_until("all use the store", || (0..3).all(|id| studio.client_of(id).facts().is_ok()));
    studio.signal(0, "STOP");
    studio.kill_store();
    std::fs::copy(&file, &old).unwrap();
    let is_down = |id| {
        let status = studio.client_of(id).status();
        status.is_ok_and(|it| format!("{:?}", it.servers[0].loads[0].condition) == "Down")
    };
    wait_until("the others miss it", || (1..3).all(is_down));
    studio.start_store(server);
    let shut = [door("door", OpenDoor::region(), WorldTime(2))];
    wait_until("they confirm one", || studio.client_of(1).change_facts(shut.clone()).is_ok());
    [1, 2].into_iter().for_each(|id| studio.restart(id, || Command::new("true")));
    studio.kill_store();
    std::fs::copy(&old, &file).unwrap();
    std::fs::remove_dir_all(studio.path("data-1")).unwrap();
    studio.signal(0, "CONT");
    studio.start_store(server);
    [1, 3].into_iter().for_each(|id| studio.restart(id, server));
    assert_in_doubt(&studio, [0, 1, 3]);
}

fn assert_in_doubt(studio: &Studio, servers: [u8; 3]) {
    let is_in_doubt = |id| match studio.client_of(id).facts() {
        Ok(old) => panic!("server {id} gives {old:?}"),
        Err(why) => why.to_string().contains("may know of later facts"),
    };
    wait_until("all have asked their peers", || servers.into_iter().all(is_in_doubt));
    // The last to start finds the others at once, and they ask again ten times a second.
    let until = Instant::now() + Duration::from_secs(2);
    while Instant::now() < until {
        servers.into_iter().for_each(|id| _ = is_in_doubt(id));
    }
}
