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

const THREE: Electorate = Electorate { members: 3, up: 3, quorum: 2 };

impl Voter {
    /// Takes an answer from a peer whose wall clock and date have these offsets.
    fn hear(&mut self, id: u16, own: u64, firm: u64) {
        let (own, firm) = (own + self.now.millis(), Some(firm + self.now.millis()));
        self.clock.hear(self.now, ServerId(id), self.now, Clocks { own, firm, corrected: own });
    }

    fn is_confirmed(&self) -> bool {
        self.clock.confirmed_at(self.now, THREE) >= self.now
    }
}

#[test]
fn a_date_is_confirmed_only_by_later_answers_that_bear_it_out() {
    // This machine was paused for 300 ms or for an hour, or else the others' clocks have just been set.
    for (own, firm) in [(300, 300), (HOUR, HOUR), (HOUR, 0)] {
        let mut voter = Voter::new(DATE, 3);
        voter.after(&[(DATE, Some(DATE)); 2]);
        voter.now += Duration::from_millis(1);
        assert!(!voter.is_confirmed(), "earlier answers count");
        (1..=2).for_each(|id| voter.hear(id, DATE + own, DATE + firm));
        assert!(!voter.is_confirmed(), "it trails by {own} ms");
        voter.clock.vote(voter.now, THREE);
        assert!(voter.is_confirmed() && voter.clock.unix_ms(Time(0)) >= Some(DATE + own - 1));
    }
}

#[test]
fn neither_a_dead_server_nor_a_wrong_clock_holds_up_a_confirmation() {
    let mut voter = Voter::new(DATE, 3);
    voter.after_clocks(&[DATE; 2]);
    voter.now += Duration::from_millis(1);
    voter.hear(1, DATE, DATE);
    assert!(voter.is_confirmed());
    voter.hear(2, DATE + HOUR, DATE);
    assert!(voter.is_confirmed());
}

#[test]
fn dates_that_come_round_again_are_known_until_they_have_passed_and_are_told_to_newcomers() {
    let mut voter = Voter::new(DATE, 3);
    voter.after_clocks(&[DATE; 2]);
    assert_eq!(voter.clock.repeated(voter.now), None);
    voter.after_clocks(&[DATE - 20_000; 2]);
    let (now, peak) = (voter.now, DATE + voter.now.millis());
    let dates = voter.clock.repeated(now).unwrap();
    assert!(dates.contains(&(peak - 19_000)) && *dates.end() == peak);

    let mut newcomer = WallClock::new(Time(0), DATE);
    newcomer.hear_of_fall(Time(0), Time(0), dates.clone());
    assert_eq!(newcomer.repeated(Time(0)), Some(dates));
    let later = Duration::from_millis(20_010);
    assert_eq!(
        [voter.clock.repeated(now + later), newcomer.repeated(Time(0) + later)],
        [None, None]
    );
}

#[test]
fn a_great_fall_refuses_no_new_deadline_then_or_later() {
    let mut voter = Voter::new(DATE, 3);
    voter.after_clocks(&[DATE; 2]);
    voter.after_clocks(&[DATE - HOUR; 2]);
    for minute in 0..70 {
        let now = voter.now + Duration::from_secs(60 * minute);
        let deadline = voter.clock.unix_ms(now).unwrap() + 13_000;
        assert!(!voter.clock.repeated(now).is_some_and(|it| it.contains(&deadline)));
    }
}
