use super::*;

const DATE: u64 = 1_800_000_000_000;
const HOUR: u64 = 3_600_000;

/// One worker's clock, in a cluster of so many members.
struct Voter {
    clock: WallClock,
    now: Time,
    members: usize,
}

impl Voter {
    fn new(offset: u64, members: usize) -> Voter {
        Voter { clock: WallClock::new(Time(0), offset), now: Time(0), members }
    }

    /// Votes, long after the last time, with peers that have these offsets and answer at once.
    fn after(&mut self, peers: &[(u64, Option<u64>)]) -> Option<u64> {
        self.now += 2 * VOTES_FOR;
        let (now, members) = (self.now, self.members);
        for (id, (own, firm)) in (1..).zip(peers) {
            let (own, firm) = (own + now.millis(), firm.map(|it| it + now.millis()));
            let clocks = Clocks { own, firm, corrected: own };
            self.clock.hear(now, ServerId(id), now, clocks);
        }
        self.clock.vote(now, Electorate { members, up: peers.len() + 1, quorum: members / 2 + 1 });
        // A reading is a millisecond wide.
        self.clock.unix_ms(Time(0)).map(|it| (it + 5) / 10 * 10)
    }

    fn after_clocks(&mut self, peers: &[u64]) -> Option<u64> {
        self.after(&Vec::from_iter(peers.iter().map(|own| (*own, None))))
    }
}

#[test]
fn there_is_no_date_until_two_clocks_agree() {
    for wrong in [DATE + HOUR, DATE - HOUR] {
        let mut voter = Voter::new(wrong, 3);
        assert_eq!(voter.after_clocks(&[]), None);
        assert_eq!(voter.after_clocks(&[DATE]), None);
        assert_eq!(voter.after_clocks(&[DATE, DATE]), Some(DATE));
    }
}

#[test]
fn a_tie_changes_nothing_and_a_majority_does() {
    let mut voter = Voter::new(DATE, 3);
    for peers in [&[DATE][..], &[DATE + HOUR], &[DATE - 1_200], &[DATE + 900], &[DATE - 900], &[]] {
        assert_eq!(voter.after_clocks(peers), Some(DATE));
    }
    assert_eq!(voter.after_clocks(&[DATE - 300; 2]), Some(DATE), "a small fall is slewed");
    assert_eq!(voter.after_clocks(&[DATE - HOUR; 2]), Some(DATE - HOUR));
}

#[test]
fn no_majority_carries_a_date_beyond_the_calendar() {
    assert_eq!(Voter::new(2 * DATE, 3).after_clocks(&[2 * DATE; 2]), None);
}

#[test]
fn late_answers_do_not_put_the_date_back() {
    for late_ms in [400, 1_200, 3_000] {
        let mut voter = Voter::new(DATE, 3);
        voter.after_clocks(&[DATE; 2]);
        let (asked_at, mut clock) = (voter.now, voter.clock);
        let now = asked_at + Duration::from_millis(late_ms);
        let own = DATE + asked_at.millis();
        let clocks = Clocks { own, firm: None, corrected: own };
        (1..=2).for_each(|id| clock.hear(now, ServerId(id), asked_at, clocks));
        clock.vote(now, Electorate { members: 3, up: 3, quorum: 2 });
        assert_eq!(clock.unix_ms(Time(0)), Some(DATE));
    }
}

#[test]
fn a_date_that_only_a_minority_agreed_on_ends_at_a_tie() {
    let mut voter = Voter::new(DATE + HOUR, 5);
    assert_eq!(voter.after_clocks(&[DATE + HOUR]), Some(DATE + HOUR));
    assert_eq!(voter.after_clocks(&[DATE + HOUR, DATE, DATE]), None);
    assert_eq!(voter.after_clocks(&[DATE + HOUR, DATE, DATE, DATE]), Some(DATE));
    assert_eq!(voter.after_clocks(&[DATE + HOUR]), Some(DATE), "a minority moves no firm date");
}

#[test]
fn a_minority_of_the_members_sets_no_date_against_a_dissenter() {
    assert_eq!(Voter::new(DATE, 5).after_clocks(&[DATE + HOUR; 2]), None);
    assert_eq!(Voter::new(DATE + HOUR, 5).after_clocks(&[DATE + HOUR, DATE]), None);
}

#[test]
fn a_starting_server_takes_the_date_of_a_peer_whose_clock_is_a_little_slow() {
    assert_eq!(Voter::new(DATE, 3).after(&[(DATE - 900, Some(DATE))]), Some(DATE));
}

#[test]
fn a_clock_that_flickers_does_not_pass_for_one_that_runs_fast() {
    let mut clock = WallClock::new(Time(0), DATE);
    let vote = |nth: u64| {
        let now = Time::from(Duration::from_millis(100 * nth));
        clock.set(now, DATE + now.millis() + nth % 2);
        clock.vote(now, Electorate { members: 1, up: 1, quorum: 1 })
    };
    assert_eq!((0..1_000).map(vote).sum::<Duration>(), Duration::ZERO);
}

#[test]
fn a_servers_start_ends_a_provisional_date_and_no_firm_one() {
    for (members, left) in [(5, None), (3, Some(DATE))] {
        let mut voter = Voter::new(DATE, members);
        assert_eq!(voter.after_clocks(&[DATE]), Some(DATE));
        voter.clock.await_newcomer(voter.now);
        assert_eq!(voter.clock.unix_ms(Time(0)), left);
    }
}

#[test]
fn the_only_member_goes_by_its_own_clock_until_another_disagrees() {
    let mut voter = Voter::new(DATE + HOUR, 1);
    assert_eq!(voter.after_clocks(&[]), Some(DATE + HOUR));
    voter.members = 2;
    assert_eq!(voter.after_clocks(&[DATE]), None);
}

#[test]
fn a_server_that_starts_or_was_paused_in_a_tie_takes_the_date_that_its_peer_remembers() {
    assert_eq!(Voter::new(DATE + HOUR, 3).after(&[(DATE, Some(DATE))]), Some(DATE));
    assert_eq!(Voter::new(DATE, 3).after(&[(DATE + HOUR, Some(DATE))]), Some(DATE));
    let mut paused = Voter::new(DATE, 3);
    paused.after_clocks(&[DATE; 2]);
    assert_eq!(paused.after(&[(DATE + HOUR, Some(DATE + HOUR))]), Some(DATE + HOUR));
}
