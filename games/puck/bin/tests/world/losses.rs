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
