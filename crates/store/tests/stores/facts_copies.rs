//! What becomes of two copies of the log of facts that meet: the one with the later tip wins, whole.

use surefoot_facts::{Mirror, PAGE_RECORDS};
use surefoot_store::FactsPort;

use crate::embedded::Embedded;
use crate::facts::{HOUR_US, catch_up, contents, fresh_mirror, large_world, replace, write_in};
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
        Copy { _store: store, port, mirror: Mirror::default() }.with((1, 1), OLD_CHANGES)
    }

    /// It goes on in the old copy's term, and until a later hour than [`Copy::gone_on`].
    fn lost() -> Copy {
        let changes = [("bridge", None), ("gate", Some(2))];
        Copy::old().with((1, 2), &changes).with((1, 8), &[("fire", Some(2))])
    }

    fn gone_on() -> Copy {
        Copy::old().with((2, 6), &[("gate", Some(3))])
    }

    fn with(mut self, (term, hour): (u64, u64), changes: &[(&str, Option<u8>)]) -> Copy {
        write_in(&mut self.mirror, &mut self.port, (term, hour * HOUR_US), changes);
        self
    }

    /// A server with that mirror meets this store, or a merge does.
    fn meeting(self, mirror: Mirror) -> Copy {
        let mut copy = Copy { mirror, ..self };
        replace(&mut copy.mirror, &mut copy.port);
        copy
    }

    #[track_caller]
    fn must_hold(mut self, facts: &[(&str, u8)]) -> Copy {
        assert_eq!(contents(&fresh_mirror(&mut self.port)), facts);
        assert_eq!(contents(&self.mirror), facts);
        self
    }
}

const OLD_CHANGES: &[(&str, Option<u8>)] = &[("bridge", Some(1)), ("gate", Some(1))];
const LOST: &[(&str, u8)] = &[("fire", 2), ("gate", 2)];
const GONE_ON: &[(&str, u8)] = &[("bridge", 1), ("gate", 3)];

#[test]
fn the_later_copy_of_one_term_wins_in_either_direction_with_its_deletions_and_revisions() {
    let merged = Copy::old().meeting(Copy::lost().mirror).must_hold(LOST);
    assert_eq!(merged.mirror.tip(), Copy::lost().mirror.tip());
    assert_eq!(merged.mirror.get("gate"), Copy::lost().mirror.get("gate"));
    Copy::lost().meeting(Copy::old().mirror).must_hold(LOST);
}

#[test]
fn nothing_comes_back_that_a_later_term_has_gone_on_without() {
    Copy::gone_on().meeting(Copy::lost().mirror).must_hold(GONE_ON);
    let merged = Copy::lost().meeting(Copy::gone_on().mirror).must_hold(GONE_ON);
    merged.meeting(Copy::lost().with((1, 9), &[("smoke", Some(3))]).mirror).must_hold(GONE_ON);
}

#[test]
fn nor_does_it_by_a_loan() {
    let [mut lost, mut gone_on] = [Copy::lost().mirror, Copy::gone_on().mirror];
    assert_eq!(gone_on.take_loan(lost.lend(gone_on.head())), [""; 0]);
    lost.take_loan(gone_on.lend(lost.head()));
    assert_eq!([contents(&lost), contents(&gone_on)], [GONE_ON; 2]);
}

#[test]
fn whoever_has_read_the_replaced_log_reads_it_again_and_is_lent_all_of_it() {
    let mut copy = Copy::lost();
    let [mut reader, mut borrower] = [(); 2].map(|()| fresh_mirror(&mut copy.port));
    let mut copy = copy.meeting(Copy::gone_on().mirror);
    assert!(catch_up(&mut reader, &mut copy.port).contains(&"fire".into()));
    assert!(borrower.take_loan(copy.mirror.lend(borrower.head())).contains(&"fire".into()));
    assert_eq!([contents(&reader), contents(&borrower)], [GONE_ON; 2]);
}

#[test]
fn a_fence_moves_no_tip_and_outlives_a_replacement_and_an_old_store() {
    let fenced = |mut copy: Copy| {
        let tip = copy.mirror.tip();
        copy.port.append(copy.mirror.fencing(CLUSTER, 7)).unwrap();
        catch_up(&mut copy.mirror, &mut copy.port);
        assert_eq!(copy.mirror.tip(), tip);
        copy
    };
    for mut copy in [
        fenced(Copy::old()).meeting(Copy::lost().mirror),
        Copy::old().meeting(fenced(Copy::old()).mirror),
    ] {
        assert_eq!(fresh_mirror(&mut copy.port).fence(CLUSTER).unwrap().version, 7);
    }
}

#[test]
fn a_replacement_that_is_cut_short_counts_for_nothing_and_any_mirror_replaces_it() {
    let (_store, mut port, mut large) = large_world();
    write_in(&mut large, &mut port, (2, 2), &[("last", Some(1))]);
    let mut copy = Copy::old();
    catch_up(&mut large, &mut copy.port);
    copy.port.append(large.replacement(CLUSTER, PAGE_RECORDS).remove(0)).unwrap();
    let torn = fresh_mirror(&mut copy.port);
    assert!(torn.is_torn() && torn.tip() == Default::default());

    let old = std::mem::take(&mut copy.mirror);
    let copy = copy.meeting(old).must_hold(&[("bridge", 1), ("gate", 1)]);
    let whole = fresh_mirror(&mut port);
    copy.meeting(large).must_hold(&contents(&whole));
}
