//! An accepted loss of facts holds, in whichever copy of the store the servers use.

use super::*;

#[test]
fn a_merge_into_the_lost_copy_leaves_the_facts_as_they_were_accepted() {
    let (mut studio, at) =
        (Studio::new(), |name, from| door(name, OpenDoor::region(), WorldTime(from)));
    let lost = vec![at("gate", 2), at("fire", 2), ("bridge".into(), None)];
    go_back_after_crashes(&mut studio, [vec![at("gate", 1), at("bridge", 1)], lost]);
    let admin = studio.client_of(0);
    wait_until("the loss is accepted", || admin.accept_loss_of_facts().is_ok());
    admin.change_facts([at("ice", 3)]).unwrap();
    let accepted = admin.facts().unwrap();

    // With no server that holds the facts, only the merge can put them right.
    studio.crash();
    let [store, other, lost] =
        ["store", "copy-0", "copy-1"].map(|it| studio.path(it).join("players.redb"));
    std::fs::copy(&store, other).and_then(|_| std::fs::copy(lost, &store)).unwrap();
    start_after_crash(&mut studio);
    studio.merge(server, "copy-0");
    for client in [0, 1, 2, 3].map(|id| studio.client_of(id)) {
        wait_until("the doubt ends", || client.facts().is_ok());
        assert_eq!(client.facts().unwrap(), accepted);
    }
}

#[test]
fn servers_in_doubt_put_back_what_they_hold_so_that_an_accepted_loss_spares_it() {
    let (mut studio, at) = (Studio::new(), |name| [door(name, OpenDoor::region(), WorldTime(1))]);
    let (admin, [file, old]) =
        (studio.serve(server), ["store/players.redb", "old"].map(|it| studio.path(it)));
    wait_until("a change is confirmed", || admin.change_facts(at("first")).is_ok());
    studio.kill_store();
    std::fs::copy(&file, &old).unwrap();
    studio.start_store(server);
    wait_until("another is confirmed", || admin.change_facts(at("second")).is_ok());
    wait_until("all have read it", || (0..4).all(|id| studio.client_of(id).facts().is_ok()));

    // Only servers 0 and 1 hold one more change, and they stop as the store goes back.
    studio.signal(3, "STOP");
    wait_until("server 3 is replaced", || {
        studio.client_of(0).status().is_ok_and(|it| {
            let mut replicas =
                it.shards.iter().flat_map(|it| it.leader.iter().chain(&it.followers));
            it.is_protected() && replicas.all(|it| it.server.0 != 3)
        })
    });
    studio.signal(2, "STOP");
    wait_until("a third is confirmed", || studio.client_of(0).change_facts(at("third")).is_ok());
    (0..2).for_each(|id| studio.signal(id, "TERM"));
    while studio.servers_lost() < 2 {
        std::thread::sleep(Duration::from_millis(20));
    }
    studio.kill_store();
    std::fs::copy(&old, &file).unwrap();
    (2..4).for_each(|id| studio.signal(id, "CONT"));
    studio.restart_lost(server);
    studio.start_store(server);
    let is_in_doubt = |id| {
        studio.client_of(id).facts().is_err_and(|it| it.to_string().contains("has lost confirmed"))
    };
    wait_until("all are in doubt", || (0..4).all(is_in_doubt));
    wait_until("the loss is accepted", || studio.client_of(0).accept_loss_of_facts().is_ok());
    wait_until("facts are given", || admin.facts().is_ok());
    let names = Vec::from_iter(admin.facts().unwrap().into_iter().map(|it| it.name));
    assert_eq!(names, ["first", "second"]);
}
