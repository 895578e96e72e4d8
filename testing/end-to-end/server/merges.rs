//! Merging two copies of the store between which a patch or an adoption came.

use surefoot_facts::{Mirror, Value};
use surefoot_game::Region;
use surefoot_node::status::StoreHealth;
use surefoot_store::FactsPort;

use crate::patches::{NEXT, as_server, patch};
use crate::rig::Rig;
use crate::stopping::lose_the_coordinator;
use crate::store::{VOUCHED, adopt, change, copy_dir, swap_store, wait_for_health};
use crate::wait_until;

/// Keeps the store as `later`, and puts `old` in its place.
fn go_back(rig: &mut Rig) {
    swap_store(rig, |rig| {
        copy_dir(rig, "store", "later");
        copy_dir(rig, "old", "store");
    });
}

fn merge_later(rig: &Rig, program: &str) -> Result<String, String> {
    rig.with_other_store("later", |url| {
        as_server(rig, 0, program, &format!("merge-store --yes --from={url}"))
    })
}

#[test]
fn copies_from_before_and_after_a_patch_are_merged_into_a_store_of_the_later_game() {
    let mut rig = Rig::started(3);
    swap_store(&mut rig, |rig| copy_dir(rig, "store", "old"));
    wait_for_health(&rig, StoreHealth::Ready);
    change(&rig, 100..101, "before the patch");
    patch(&rig, NEXT);
    let sessions = change(&rig, 0..20, "after the patch");
    go_back(&mut rig);
    wait_for_health(&rig, StoreHealth::Behind);
    merge_later(&rig, NEXT).unwrap();
    wait_for_health(&rig, StoreHealth::Ready);
    assert_eq!(rig.admin(0).players(&sessions).unwrap().len(), sessions.len());
    let store = surefoot_store::Client::new(&rig.configs[0].store, rig.secrets.for_store());
    assert_eq!(
        store.unwrap().describe().unwrap().unwrap().cluster,
        rig.admin(0).cluster().unwrap()
    );
}

#[test]
fn a_copy_with_writes_that_an_adoption_gave_up_is_not_called_old() {
    let mut rig = Rig::started(3);
    rig.stop_all();
    copy_dir(&rig, "store", "old");
    lose_the_coordinator(&rig);
    adopt(&rig, 0, VOUCHED).unwrap();
    rig.start_all();
    change(&rig, 0..20, "a gift");
    go_back(&mut rig);
    wait_for_health(&rig, StoreHealth::Foreign);
    adopt(&rig, 0, VOUCHED).unwrap();
    assert!(merge_later(&rig, rig.program).unwrap_err().contains("no merge undoes an adoption"));
}

/// Puts a fact into the running store outside any term, as `5205a21d` did.
fn put_as_an_earlier_build(rig: &Rig, name: &str, revision: u64) -> Mirror {
    let store =
        surefoot_store::Client::new(&rig.configs[0].store, rig.secrets.for_store()).unwrap();
    wait_until("the store has started", || store.describe().is_ok());
    let cluster = store.describe().unwrap().unwrap().cluster.id;
    let (mut port, mut mirror) = (FactsPort::new(&store), Mirror::default());
    port.catch_up(cluster, &mut mirror).unwrap();
    let value = Value { region: Region::EVERYWHERE, game_version: 1, bytes: Vec::new() };
    port.append(mirror.append(cluster, 0, revision, [(name.into(), Some(value))])).unwrap();
    port.catch_up(cluster, &mut mirror).unwrap();
    mirror
}

#[test]
fn no_merge_overwrites_a_fact_that_an_earlier_build_may_have_confirmed() {
    let mut rig = Rig::started(3);
    rig.stop_all();
    swap_store(&mut rig, |rig| copy_dir(rig, "store", "old"));
    put_as_an_earlier_build(&rig, "gate", 2_000);
    go_back(&mut rig);
    put_as_an_earlier_build(&rig, "door", 1_000);
    let refusal = merge_later(&rig, rig.program).unwrap_err();
    assert!(refusal.contains("own changes of door."), "{refusal}");
    // Now the player store's are the later ones.
    assert!(put_as_an_earlier_build(&rig, "lift", 3_000).get("door").is_some());
    assert!(merge_later(&rig, rig.program).unwrap().contains("which stay out: gate."));
}
