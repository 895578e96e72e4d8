//! Disks that are all far behind, with the journal's own backlog.

use heavy::Heavy;
use surefoot_sim::{Fixed, Simulator, Story, Trouble};

#[test]
fn shards_are_repaired_and_taken_over_while_every_disk_is_far_behind() {
    let (story, trouble) = (Some(Story::Shared), Some(Trouble::LaggingDisks));
    let summary =
        Simulator::<Heavy>::new(Fixed { story, trouble, ..Fixed::default() }).sweep(0..1, 1);
    assert_eq!(summary.failures.values().next().map(ToString::to_string), None);
}
