//! What a backup has of the facts, and when a restore refuses.

use std::fs;
use std::sync::mpsc::{TryRecvError, channel};

use serde_json::{Value, json};
use surefoot::server::api::MAX_BULK;

use crate::site::{Doors, Site, door, doors};

on_both_stores!(
    a_backup_has_the_facts_of_one_moment,
    an_earlier_releases_torn_backup_gives_all_the_facts_that_have_room,
    a_restore_that_finds_facts_in_its_way_changes_nothing_or_leaves_only_those_out,
    a_restore_whose_facts_could_not_be_confirmed_changes_nothing,
    more_facts_than_one_request_takes_can_have_changed_places,
    a_cluster_restores_the_worlds_that_its_store_has_had_and_no_other,
);

/// The lines of a backup that have facts.
fn fact_lines(site: &Site, file: &str) -> Vec<Value> {
    let text = fs::read_to_string(site.studio.path(file)).unwrap();
    let lines = text.lines().map(|it| serde_json::from_str::<Value>(it).unwrap());
    lines.filter(|it| it.get("fact").is_some()).collect()
}

fn a_backup_has_the_facts_of_one_moment(site: Site) {
    let mut all = Doors::from_iter((1..=2 * MAX_BULK as i64).map(|it| (format!("m{it}"), (it, 1))));
    all.extend(doors([("a", 0, 1)]));
    site.put(&all);
    let (admin, (running, has_ended)) = (site.admin(), channel::<()>());
    // One fact goes back and forth between the first name and the last.
    let backend = std::thread::spawn(move || {
        let names = [("a", "z"), ("z", "a")].into_iter().cycle();
        let names = names.take_while(|_| has_ended.try_recv() == Err(TryRecvError::Empty));
        let rename = |(old, new): &(&str, &str)| {
            admin.change_facts([(old.to_string(), None), (new.to_string(), door((0, 1)))]).is_ok()
        };
        names.filter(rename).count()
    });
    for _ in 0..15 {
        site.cli("backup saved", 0);
        assert_eq!(fact_lines(&site, "saved").len(), all.len());
    }
    drop(running);
    assert!(backend.join().unwrap() > 0);
}

fn an_earlier_releases_torn_backup_gives_all_the_facts_that_have_room(mut site: Site) {
    let all = doors([("b", 0, 2), ("c", 0, 2), ("d", 0, 2), ("e", 0, 2), ("gate", 1, 1)]);
    site.put(&all);
    site.cli("backup saved", 0);
    let mut replaced = fact_lines(&site, "saved").remove(0);
    (replaced["fact"]["name"], replaced["fact"]["revision"]) = (json!("a"), json!(1));
    let text = fs::read_to_string(site.studio.path("saved")).unwrap();
    let torn = format!("{}\n{replaced}\n", text.trim_end().rsplit_once('\n').unwrap().0);
    let end = json!({ "end": { "blake3": blake3::hash(torn.as_bytes()).to_string() } });
    fs::write(site.studio.path("torn"), format!("{torn}{end}\n")).unwrap();

    site.stop_and_erase();
    site.serve();
    assert_eq!(site.doors(), Doors::new());
    assert!(site.cli("restore torn", 1).contains("add --skip-unfit-facts"));
    assert!(site.cli("restore torn --skip-unfit-facts", 0).contains("Fact `a` cannot be put back"));
    assert_eq!(site.doors(), all);
}

fn a_restore_that_finds_facts_in_its_way_changes_nothing_or_leaves_only_those_out(site: Site) {
    site.put(&doors([("cart", 0, 1), ("mule", 1, 1), ("ferry", 2, 1), ("gate", 3, 1)]));
    site.cli("backup saved", 0);
    // The cart's place is full, and so is the mule's for as long as the cart stays there.
    let mut now = doors([("cart", 1, 2), ("mule", 11, 2), ("ferry", 12, 2), ("gate", 3, 2)]);
    now.extend((0..7).map(|it| (format!("fire-{it}"), (it / 4, 2))));
    site.put(&now);
    let said = site.cli("restore saved", 1);
    assert_eq!((site.era(), site.doors()), (0, now.clone()));
    assert!(said.contains("Fact `cart` cannot") && said.contains("Fact `mule` cannot"), "{said}");

    assert!(site.cli("restore saved --skip-unfit-facts", 0).contains("Restored 2 facts."));
    now.extend(doors([("ferry", 2, 1), ("gate", 3, 1)]));
    assert_eq!(site.doors(), now);
}

fn a_restore_whose_facts_could_not_be_confirmed_changes_nothing(site: Site) {
    site.put(&doors([("gate", 1, 1)]));
    site.cli("backup saved", 0);
    site.put(&doors([("gate", 1, 2)]));
    // Every shard is served, but three disks of four can note no change of facts.
    let cluster = site.admin().cluster().unwrap().id;
    for id in 0..3 {
        let note = site.studio.path(&format!("data-{id}/facts-{cluster:016x}.json"));
        fs::remove_file(&note).and_then(|()| fs::create_dir(&note)).unwrap();
    }
    let (era, said) = (site.era(), site.cli("restore saved", 1));
    assert_eq!((site.era(), site.doors()), (era, doors([("gate", 1, 2)])));
    assert!(said.contains("nothing was done") && said.contains("too few servers"), "{said}");
}

fn more_facts_than_one_request_takes_can_have_changed_places(site: Site) {
    // Every place is full, and every fact moves on to the next, in one ring.
    let places = MAX_BULK as i64 / 4 + 9;
    let ring = |turn| {
        Doors::from_iter((0..4 * places).map(|it| (it.to_string(), ((it / 4 + turn) % places, 1))))
    };
    site.put(&ring(0));
    site.cli("backup saved", 0);
    for page in Vec::from_iter(ring(0).into_keys().map(|it| (it, None))).chunks(MAX_BULK) {
        site.admin().change_facts(page.to_vec()).unwrap();
    }
    site.put(&ring(1));
    site.cli("restore saved", 0);
    assert!(site.doors() == ring(0));
}

/// Patches the cluster to a rink of this size.
fn patch(site: &mut Site, rink: &str) {
    use_rink(site, rink);
    (0..4).for_each(|id| _ = site.configured(&format!("stage --set=data=data-{id}"), 0));
    site.configured("patch", 0);
}

fn use_rink(site: &mut Site, rink: &str) {
    fs::write(site.studio.path(&format!("rink-{rink}")), rink).unwrap();
    site.studio.settings.push(format!("world=rink-{rink}"));
}

#[test]
fn no_adoption_takes_the_store_back_to_a_world_that_a_patch_has_replaced() {
    let mut site = Site::embedded();
    patch(&mut site, "41000");
    site.stop();
    site.lose_coordinator();
    let later_world = site.studio.settings.pop().unwrap();
    let adopt = "adopt-store --yes --absent-are-stopped";
    assert!(site.configured(&format!("{adopt} --from-before-patch"), 1).contains("after a patch"));
    site.studio.settings.push(later_world);
    site.configured(adopt, 0);
}

fn a_cluster_restores_the_worlds_that_its_store_has_had_and_no_other(mut site: Site) {
    site.doors();
    site.cli("backup foreign", 0);
    site.stop_and_erase();
    use_rink(&mut site, "40000");
    site.serve();
    patch(&mut site, "41000");
    site.doors();
    site.cli("backup ours", 0);
    patch(&mut site, "42000");
    assert!(site.cli("restore foreign", 1).contains("the world differs"));
    site.cli("restore ours", 0);

    site.stop();
    site.lose_coordinator();
    site.configured("adopt-store --yes --absent-are-stopped", 0);
    site.serve();
    site.cli("restore ours", 0);
    assert!(site.cli("restore foreign", 1).contains("the world differs"));
    site.cli("restore foreign --earlier-world", 0);
}
