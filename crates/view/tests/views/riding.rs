//! A mount is in view whenever its rider is.

use surefoot_game::{Riding, Seat, SessionId};

use crate::rig::{HIDDEN, Rig, Server};

/// The watcher, a rider beside it, two mounts 25 and 50 m away, and a crowd that is nearer than those.
fn with_seats(seats: &[(usize, u64)]) -> Rig {
    let crowd = (0..200).map(|nth| [2_000 + nth * 10, 0, 2_000]);
    let line = [1_000, 1_500, 25_000, 50_000].map(|x| [x, 0, 1_000]);
    let mut rig = Rig::new(1, line.into_iter().chain(crowd));
    rig.servers[0].watchers = Server::new(0).watchers.with_riding(Some(Riding::default()));
    for &(rider, mount) in seats {
        let seat = Seat { mount: SessionId(mount), offset_mm: [0; 3] };
        Seat::write(Some(seat), &mut rig.players[rider].0.outfit);
    }
    rig
}

fn mounts_in_view(rig: &mut Rig) -> [bool; 2] {
    rig.run(100, |_| {});
    let seen = crate::last_view(rig);
    assert!(seen.contains(&1));
    [2, 3].map(|it| seen.contains(&it))
}

#[test]
fn a_rider_brings_its_mounts_into_view_past_a_nearer_crowd() {
    for (seats, expected) in [
        (&[][..], [false, false]),
        (&[(1, 2)], [true, false]),
        (&[(0, 2)], [true, false]),
        (&[(1, 2), (2, 3)], [true, true]),
        (&[(1, 2), (2, 1)], [true, false]),
        (&[(1, 0), (0, 1)], [false, false]),
        (&[(1, 3)], [false, false]),
        (&[(1, 999)], [false, false]),
    ] {
        assert_eq!(mounts_in_view(&mut with_seats(seats)), expected, "{seats:?}");
    }
}

#[test]
fn no_rider_reveals_a_hidden_mount_or_what_that_rides() {
    let mut rig = with_seats(&[(0, 2), (1, 2), (2, 3)]);
    assert_eq!(mounts_in_view(&mut rig), [true, true]);
    rig.players[2].0.visibility = HIDDEN;
    assert_eq!(mounts_in_view(&mut rig), [false, false]);
}
