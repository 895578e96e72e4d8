//! What an accepted loss of facts means when its log meets another copy, or a mirror of one.

use surefoot_facts::{ACCEPTED_LOSS, Mirror};
use surefoot_store::FactsPort;

use crate::embedded::Embedded;
use crate::facts::{HOUR_US, catch_up, contents, fresh_mirror, large_world, write};
use crate::subject::{CLUSTER, Subject};

/// A store, and the mirror of a server that uses it.
struct Copy {
    _store: Embedded,
    port: FactsPort,
    mirror: Mirror,
}

impl Copy {
    fn old() -> Copy {
        let store = Embedded::start();
        store.client().found();
        let port = FactsPort::new(&store.client());
        Copy { _store: store, port, mirror: Mirror::default() }
            .with(1, &[("bridge", Some(1)), ("gate", Some(1))])
    }

    fn lost() -> Copy {
        Copy::old().with(2, &[("bridge", None), ("gate", Some(2))]).with(4, &[("fire", Some(2))])
    }

    fn with(mut self, hour: u64, changes: &[(&str, Option<u8>)]) -> Copy {
        write(&mut self.mirror, &mut self.port, hour * HOUR_US, changes);
        self
    }

    fn accepting_loss(self, hour: u64) -> Copy {
        self.with(hour, &[(ACCEPTED_LOSS, None)]).settled()
    }

    /// Does what a server would by itself.
    fn settled(mut self) -> Copy {
        loop {
            catch_up(&mut self.mirror, &mut self.port);
            let repair = (self.mirror.lost() > 0).then(|| self.mirror.repair(CLUSTER));
            match repair.or_else(|| self.mirror.renewal(CLUSTER)) {
                Some(append) => self.port.append(append).unwrap(),
                None => return self,
            }
        }
    }

    fn merging(mut self, other: &Copy) -> Option<Copy> {
        self.mirror = Mirror::borrowed(fresh_mirror(&mut self.port).may_take_from(&other.mirror)?);
        Some(self.settled())
    }

    fn must_hold(mut self, facts: &[(&str, u8)]) -> Copy {
        assert_eq!(contents(&fresh_mirror(&mut self.port)), facts);
        self
    }
}

const OLD: &[(&str, u8)] = &[("bridge", 1), ("gate", 1)];

#[test]
fn no_merge_in_either_direction_brings_back_what_was_given_up() {
    let accepted = || Copy::old().accepting_loss(6);
    accepted().merging(&Copy::lost()).unwrap().must_hold(OLD);
    let merged = Copy::lost().merging(&accepted()).unwrap().must_hold(OLD);
    merged.merging(&Copy::lost().with(5, &[("smoke", Some(3))])).unwrap().must_hold(OLD);
}

#[test]
fn a_merge_of_a_later_copy_keeps_its_purged_deletions_although_both_have_accepted_losses() {
    let later = Copy::old().accepting_loss(2).accepting_loss(3).with(4, &[("bridge", None)]);
    let later = later.with(6, &[("gate", Some(2))]);
    Copy::old().accepting_loss(2).merging(&later).unwrap().must_hold(&[("gate", 2)]);
}

#[test]
fn a_server_that_comes_back_before_the_renewal_puts_back_nothing_that_was_given_up() {
    let accepted = Copy::old().with(6, &[(ACCEPTED_LOSS, None)]);
    Copy { mirror: Copy::lost().mirror, ..accepted }.settled().must_hold(OLD);
}

#[test]
fn nor_does_one_that_learns_of_the_loss_by_a_loan() {
    let (accepted, mut mirror) =
        (Copy::old().with(6, &[(ACCEPTED_LOSS, None)]), Copy::lost().mirror);
    mirror.take_loan(accepted.mirror.lend_after(mirror.furthest()));
    Copy { mirror, ..accepted }.settled().must_hold(OLD);
}

#[test]
fn a_server_that_comes_back_puts_back_no_part_of_a_change_that_the_log_has_gone_on_without() {
    for borrows in [false, true] {
        let store = Copy::old();
        let marker = store.mirror.gap_marker().unwrap();
        let store = store.with(6, &[(&marker, None), ("gate", Some(3))]);
        assert_eq!(store.mirror.gap_marker(), None);
        let mut mirror = Copy::lost().mirror;
        if borrows {
            mirror.take_loan(store.mirror.lend_after(mirror.furthest()));
        }
        Copy { mirror, ..store }.settled().must_hold(&[("bridge", 1), ("gate", 3)]);
    }
}

#[test]
fn but_a_witness_does_put_back_what_may_have_been_confirmed() {
    for borrows in [false, true] {
        let store = Copy::old();
        let marker = store.mirror.gap_marker().unwrap();
        let store = store.with(6, &[(&marker, None), ("ice", Some(3))]);
        let mut mirror = Copy::old().with(2, &[("gate", Some(2))]).mirror;
        mirror.vouch(mirror.furthest());
        if borrows {
            mirror.take_loan(store.mirror.lend_after(mirror.furthest()));
        }
        Copy { mirror, ..store }.settled().must_hold(&[("bridge", 1), ("gate", 2), ("ice", 3)]);
    }
}

/// Its writer may have heard no witness of what the old copy lacks.
fn gone_on_after_a_gap() -> Copy {
    let store = Copy::old();
    let marker = store.mirror.gap_marker().unwrap();
    store.with(6, &[(&marker, None), ("ice", Some(3))])
}

#[test]
fn so_does_a_server_that_has_read_or_borrowed_it_and_cannot_know() {
    for way in ["restart", "full loan", "partial loan"] {
        let (mut later, mut mirror) =
            (Copy::old().with(2, &[("gate", Some(2))]), Copy::old().mirror);
        match way {
            "restart" => mirror = fresh_mirror(&mut later.port),
            "full loan" => _ = mirror.take_loan(later.mirror.lend()),
            _ => _ = mirror.take_loan(later.mirror.lend_after(mirror.furthest())),
        }
        let mended = Copy { mirror, ..gone_on_after_a_gap() }.settled();
        mended.must_hold(&[("bridge", 1), ("gate", 2), ("ice", 3)]);
    }
}

#[test]
fn and_a_merge_in_either_direction() {
    let later = || Copy::old().with(2, &[("bridge", None), ("gate", Some(2))]);
    gone_on_after_a_gap().merging(&later()).unwrap().must_hold(&[("gate", 2), ("ice", 3)]);
    later().merging(&gone_on_after_a_gap()).unwrap().must_hold(&[("gate", 2), ("ice", 3)]);
}

#[test]
fn a_merge_of_two_copies_that_were_in_use_at_once_keeps_the_changes_of_both() {
    let with_gap = |hour, name| {
        let marker = Copy::old().mirror.gap_marker().unwrap();
        Copy::old().with(hour, &[(&marker, None), (name, Some(2))])
    };
    let both = [("bridge", 1), ("door", 2), ("gate", 2)];
    with_gap(2, "door").merging(&with_gap(3, "gate")).unwrap().must_hold(&both);
    with_gap(3, "gate").merging(&with_gap(2, "door")).unwrap().must_hold(&both);
}

#[test]
fn a_later_copy_brings_back_what_may_have_been_confirmed() {
    let store = Copy::old();
    let marker = store.mirror.gap_marker().unwrap();
    let mirror = store.with(6, &[(&marker, None), ("ice", Some(3))]).mirror;
    let later = Copy::old().with(2, &[("gate", Some(2))]);
    Copy { mirror, ..later }.settled().must_hold(&[("bridge", 1), ("gate", 2), ("ice", 3)]);
}

/// Earlier builds recorded a loss under the empty name.
#[test]
fn a_loss_with_no_renewal_is_kept_by_a_merge_into_its_copy_and_bars_one_from_it() {
    for marker in ["", ACCEPTED_LOSS] {
        let accepted = Copy::old().with(6, &[(marker, None)]);
        assert!(Copy::lost().merging(&accepted).is_none());
        accepted.merging(&Copy::lost()).unwrap().must_hold(OLD);
    }
}

#[test]
fn any_server_finishes_a_renewal_that_was_cut_short() {
    let (store, port, mirror) = large_world();
    let count = contents(&mirror).len();
    let mut copy = Copy { _store: store, port, mirror }.with(1, &[(ACCEPTED_LOSS, None)]);
    copy.port.append(copy.mirror.renewal(CLUSTER).unwrap()).unwrap();
    let Copy { mirror, .. } = Copy { mirror: Mirror::default(), ..copy }.settled();
    let renewed = mirror.after("").filter(|it| it.revision > HOUR_US).count();
    assert_eq!((renewed, mirror.head().purged), (count, HOUR_US));
}

#[test]
fn a_repair_in_doubt_goes_no_further_than_the_mirror_and_needs_no_witness_of_its_last_write() {
    let repairs = |mut mirror: Mirror, mut store: Copy| {
        catch_up(&mut mirror, &mut store.port);
        assert!(mirror.lost() > 0);
        mirror.repairs_in_doubt()
    };
    let reader = || fresh_mirror(&mut Copy::lost().port);
    assert!(repairs(reader(), Copy::old()));
    assert!(!repairs(reader(), Copy::old().with(6, &[("ice", Some(3))])));
    assert!(repairs(Copy::lost().mirror, Copy::old()));
}
