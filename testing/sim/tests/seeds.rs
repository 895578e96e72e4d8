//! The simulator on Skyreach. `surefoot-lab sim --seeds N --trace` replays a seed that fails here.

use std::ops::Range;

use skyreach::Skyreach;
use surefoot_sim::{Fault, Fixed, Scene, Simulator, StoreFault, Story};

fn check(fixed: Fixed, seeds: Range<u64>) {
    let summary = Simulator::<Skyreach>::new(fixed).sweep(seeds, 1);
    if let Some(failure) = summary.failures.values().next() {
        panic!("{failure}");
    }
}

#[test]
fn a_thousand_seeds_keep_every_promise() {
    check(Fixed::default(), 0..1_000);
}

#[test]
fn a_seed_replays_exactly() {
    let [first, second] = [(); 2].map(|()| Simulator::<Skyreach>::new(Fixed::default()));
    for seed in 0..16 {
        let fingerprint = first.run(seed).fingerprint;
        assert_eq!(fingerprint, second.run(seed).fingerprint, "seed {seed}");
        assert_ne!(fingerprint, second.run(seed + 1).fingerprint, "seed {seed}");
    }
}

#[test]
fn clocks_off_by_a_thousandth_drop_no_input_in_half_an_hour() {
    check(Fixed { story: Some(Story::Drift), seconds: Some(30 * 60), ..Fixed::default() }, 0..1);
}

#[test]
fn figures_are_as_streamed_hide_nobody_vanish_and_return() {
    let fixed = Fixed { story: Some(Story::Figures), ..Fixed::default() };
    check(fixed.clone(), 0..300);
    let [first, again] = [(); 2].map(|()| Simulator::<Skyreach>::new(fixed.clone()).run(0));
    assert!(first.sightings_checked > 0 && first.fingerprint == again.fingerprint);
}

#[test]
fn a_crowd_is_shown_as_saved_in_full_and_within_its_budget() {
    let fixed = Fixed { story: Some(Story::Crowd), ..Fixed::default() };
    check(fixed.clone(), 0..200);
    let [first, again] = [(); 2].map(|()| Simulator::<Skyreach>::new(fixed.clone()).run(0));
    assert!(first.sightings_checked > 0 && first.fingerprint == again.fingerprint);
}

#[test]
fn players_who_touch_keep_every_promise_and_pass_no_wall() {
    for (scene, seeds) in [(Scene::Yard, 0..120), (Scene::Wall, 0..30)] {
        let fixed = Fixed { contact: Some(scene), ..Fixed::default() };
        let summary = Simulator::<Skyreach>::new(fixed).sweep(seeds, 1);
        if let Some(failure) = summary.failures.values().next() {
            panic!("{failure}");
        }
        assert!(summary.contact.bodies_checked > 500, "{summary}");
        assert!(scene == Scene::Yard || summary.contact.charges.iter().all(|it| *it > 50));
    }
}

#[test]
fn a_crowd_of_riders_is_shown_with_its_mounts() {
    check(Fixed { story: Some(Story::Riding), ..Fixed::default() }, 0..40);
}

#[test]
fn no_cheat_keeps_the_guards_out_of_its_offers() {
    // In these three, one who was spawned beside the guards once passed before its first offer.
    for seed in [168, 177, 188] {
        check(Fixed { contact: Some(Scene::Wall), ..Fixed::default() }, seed..seed + 1);
    }
    check(Fixed { contact: Some(Scene::Cheats), ..Fixed::default() }, 0..24);
}

#[test]
fn fifty_servers_ride_out_crashes() {
    let (story, faults) = (Some(Story::Within), Some(vec![Fault::Crash]));
    check(Fixed { story, faults, servers: Some(50), seconds: Some(5), ..Fixed::default() }, 0..1);
}

#[test]
fn a_planned_handover_stops_no_players_time() {
    let faults = Some(vec![Fault::Add, Fault::Drain]);
    check(Fixed { story: Some(Story::Within), faults, ..Fixed::default() }, 0..150);
}

#[test]
fn a_fault_within_one_zone_is_a_single_fault() {
    use Fault::*;
    let faults = Some(vec![ZoneCrash, ZoneCut, ZoneDeaf, ZoneMute, ZoneLossy, ZoneFlap]);
    check(Fixed { story: Some(Story::Within), faults, ..Fixed::default() }, 0..300);
}

#[test]
fn players_of_every_kind_play_on_while_one_server_after_another_is_cut_from_them() {
    for servers in [3, 4].map(Some) {
        let (story, faults) = (Some(Story::Within), Some(vec![Fault::CutFromPlayers]));
        let seconds = Some(16);
        check(Fixed { story, faults, servers, seconds, ..Fixed::default() }, 0..300);
    }
}

#[test]
fn players_who_cannot_reach_some_servers_play_on() {
    use Fault::*;
    let faults = Some(vec![CutSomePlayers, CutPlayersFromTwo, Crash]);
    let fixed = Fixed { story: Some(Story::Within), faults, ..Fixed::default() };
    check(fixed.clone(), 0..200);
    // A handover whose first route has only servers that the players cannot hear.
    check(fixed, 1_137..1_138);
}

#[test]
fn players_who_cannot_reach_two_servers_play_on_when_a_third_crashes() {
    let faults = Some(vec![Fault::CutPlayersFromTwo]);
    let fixed = Fixed { faults, then_crash: true, ..Fixed::default() };
    check(fixed.clone(), 0..20);
    check(fixed, 424..425);
}

#[test]
fn servers_short_of_time_keep_every_promise() {
    use Fault::*;
    let faults = Some(vec![Limp, Limp, Rush, Crash, Pause, Isolate, Drain]);
    for story in [Story::Within, Story::Beyond] {
        check(Fixed { story: Some(story), faults: faults.clone(), ..Fixed::default() }, 0..100);
    }
}

#[test]
fn named_faults_are_told_only_in_stories_that_allow_them() {
    use Fault::*;
    let faults = Some(vec![Rush, Gale, Crash, Pause, Bounce, Limp]);
    check(Fixed { faults, ..Fixed::default() }, 0..100);
}

#[test]
fn no_lost_player_comes_back_with_a_server_that_was_absent() {
    let (story, faults) = (Some(Story::Beyond), Some(vec![Fault::Disaster, Fault::Restore]));
    check(Fixed { story, faults, ..Fixed::default() }, 0..100);
}

#[test]
fn a_deposed_leaders_disks_give_no_command_a_tick_that_was_shown_without_it() {
    check(Fixed { faults: Some(vec![Fault::DeposedSurvivor]), ..Fixed::default() }, 0..200);
}

#[test]
fn a_coordinator_that_restarts_or_is_restored_loses_nothing_untold() {
    let faults = Some(vec![Fault::OldCoordinator, Fault::CoordinatorRestart, Fault::Stop]);
    check(Fixed { story: Some(Story::Beyond), faults, ..Fixed::default() }, 0..200);
}

#[test]
fn a_loss_that_is_accepted_for_live_leaders_forks_nothing() {
    let faults = Some(vec![Fault::Disaster, Fault::NeedlessLoss]);
    check(Fixed { story: Some(Story::Beyond), faults, ..Fixed::default() }, 0..100);
}

#[test]
fn a_cluster_that_is_short_of_cpu_or_network_slows_down_and_does_not_stop() {
    check(Fixed { story: Some(Story::Shortage), ..Fixed::default() }, 0..100);
}

#[test]
fn a_command_is_not_kept_out_by_a_cut_just_after_a_restart_of_the_store() {
    let verdict = Simulator::<Skyreach>::new(Fixed::default()).run(70_006_065).verdict();
    assert!(!verdict.contains("kept out"), "{verdict}");
}

#[test]
#[should_panic(expected = "balance-moves-in-shortage")]
fn no_shard_moves_while_every_server_is_short() {
    let fixed = Fixed { story: Some(Story::Shortage), ..Fixed::default() };
    // About one seed in a thousand shows it, and any change of timing deals them anew.
    for first in (747..10_000).step_by(64) {
        let summary = Simulator::<Skyreach>::new(fixed.clone()).sweep(first..first + 64, 64);
        for failure in summary.failures.values().map(ToString::to_string) {
            assert!(!failure.contains("a shard left"), "balance-moves-in-shortage: {failure}");
        }
    }
}

#[test]
fn play_recovers_from_a_deep_shortage_on_links_with_little_to_spare() {
    let story = Some(Story::Shortage);
    check(Fixed { story, tight_links: true, servers: Some(3), ..Fixed::default() }, 0..12);
}

#[test]
fn a_cluster_behind_policers_slows_down_and_moves_no_shard() {
    check(Fixed { story: Some(Story::Shortage), policed: true, ..Fixed::default() }, 0..40);
}

#[test]
fn no_offline_player_is_lost_to_a_fault_of_the_servers_or_the_store() {
    check(Fixed { offline_players: 1_000, ..Fixed::default() }, 0..60);
}

#[test]
fn servers_that_are_cut_off_together_stop_before_a_new_era_begins() {
    for servers in [4, 5, 7] {
        let (story, faults) = (Some(Story::Beyond), Some(vec![Fault::Island]));
        let fixed =
            Fixed { story, faults, servers: Some(servers), seconds: Some(10), ..Fixed::default() };
        check(fixed, 0..30);
    }
}

#[test]
fn an_island_stops_whatever_else_strikes_while_it_lasts() {
    use Fault::*;
    let mixed = vec![TroubledIsland, TroubledIsland, Pause, Crash, OneLink, LaggingWatch];
    for faults in [vec![TroubledIsland], mixed] {
        let (story, faults) = (Some(Story::Beyond), Some(faults));
        check(
            Fixed { story, faults, servers: Some(6), seconds: Some(14), ..Fixed::default() },
            0..100,
        );
    }
}

/// In each of these seeds a server is down when the island forms, and comes back outside it.
#[test]
fn an_island_stops_although_only_one_running_server_is_outside_it() {
    use Fault::*;
    let faults = Some(vec![Disaster, Restore, NeedlessLoss, Island, Crash, FadingCrash, Isolate]);
    for seed in [114, 234, 701] {
        let (story, faults) = (Some(Story::Beyond), faults.clone());
        check(Fixed { story, faults, ..Fixed::default() }, seed..seed + 1);
    }
}

#[test]
fn no_era_begins_beside_an_island_that_never_knew_a_server_outside_it() {
    let faults = Some(vec![Fault::Island, Fault::Add, Fault::Crash]);
    check(Fixed { story: Some(Story::Beyond), faults, ..Fixed::default() }, 265..266);
}

#[test]
fn an_island_stops_although_it_lost_the_other_servers_before_the_coordinator() {
    use Fault::*;
    let faults = vec![
        Island,
        Disaster,
        NeedlessLoss,
        Pause,
        CoordinatorOutage,
        LaggingWatch,
        Split,
        OneLink,
        Mute,
        Deafen,
    ];
    let fixed = Fixed {
        story: Some(Story::Beyond),
        faults: Some(faults),
        store: Some(StoreFault::Outages),
        offline_players: 200,
        ..Fixed::default()
    };
    check(fixed, 337..338);
}

#[test]
fn no_shard_stalls_however_many_players_end_servers_at_once() {
    check(Fixed { story: Some(Story::Poison), ..Fixed::default() }, 0..100);
}

#[test]
fn a_patch_loses_nothing_and_migrates_each_player_once() {
    use Fault::*;
    for faults in [vec![Patch], vec![Patch, Crash, Pause, LaggingWatch, Split, DiskStall]] {
        check(
            Fixed { story: Some(Story::Beyond), faults: Some(faults), ..Fixed::default() },
            0..100,
        );
    }
}

#[test]
fn shards_whose_disks_have_gone_back_stall() {
    check(Fixed { faults: Some(vec![Fault::OldDisks]), ..Fixed::default() }, 0..20);
}

#[test]
fn a_crash_ten_seconds_after_any_lasting_fault_is_a_single_crash() {
    check(Fixed { then_crash: true, ..Fixed::default() }, 0..400);
    let faults = Some(vec![Fault::Lossy, Fault::Limp]);
    check(Fixed { then_crash: true, faults, ..Fixed::default() }, 0..50);
}

#[test]
fn a_server_that_loses_any_share_of_its_packets_pauses_nobody_for_long() {
    let (story, faults) = (Some(Story::Within), Some(vec![Fault::Lossy]));
    check(Fixed { story, faults, ..Fixed::default() }, 0..400);
}

#[test]
fn a_build_that_fails_in_its_own_steps_loses_nothing() {
    check(Fixed { story: Some(Story::Beyond), own_steps: true, ..Fixed::default() }, 0..150);
}

#[test]
fn a_lossy_zone_of_a_large_cluster_moves_no_shard_back_and_forth() {
    let (story, faults) = (Some(Story::Within), Some(vec![Fault::ZoneLossy]));
    let fixed = Fixed { story, faults, servers: Some(20), ..Fixed::default() };
    check(fixed, 7_300_000..7_300_024);
}

#[test]
fn a_game_with_a_world_time_facts_and_events_keeps_every_promise() {
    let summary = Simulator::<puck::Puck>::new(Fixed::default()).sweep(0..1_000, 1);
    assert_eq!(summary.failures.values().next().map(ToString::to_string), None);
    assert!(summary.rewound_states > 100_000);
}

#[test]
fn unread_events_outlast_a_chain_of_clusters() {
    for followers in [None, Some(3)] {
        let simulator = Simulator::<puck::Puck>::new(Fixed { followers, ..Fixed::default() });
        let carried = std::sync::atomic::AtomicU64::new(0);
        let summary = surefoot_sim::sweep(0..100, 1, |seed| {
            let outcome = simulator.run_chain(seed);
            carried.fetch_add(outcome.game_events, std::sync::atomic::Ordering::Relaxed);
            outcome
        });
        assert_eq!(summary.failures.values().next().map(ToString::to_string), None);
        println!("{carried:?} events were carried");
        assert!(carried.into_inner() > 100);
    }
}

#[test]
fn no_player_goes_back_to_an_earlier_fact_although_heirs_are_often_behind() {
    let fixed = Fixed { busy_facts: true, ..Fixed::default() };
    let summary = Simulator::<puck::Puck>::new(fixed).sweep(0..200, 1);
    assert_eq!(summary.failures.values().next().map(ToString::to_string), None);
}

/// See journal/bugs/covered-updates.md.
#[test]
fn a_seed_with_stamps_that_fit_two_eras_is_judged_whole() {
    let summary = Simulator::<puck::Puck>::new(Fixed::default()).sweep(9_406_299..9_406_300, 1);
    assert_eq!(summary.failures.values().next().map(ToString::to_string), None);
}

#[test]
fn a_coordinator_that_is_restored_to_before_a_patch_stalls_no_shard_for_good() {
    check(Fixed::default(), 12_098_470..12_098_471);
}

#[test]
fn an_heir_that_heard_of_its_claim_from_a_peer_keeps_an_operators_era_after_a_restore() {
    check(Fixed::default(), 12_083_138..12_083_139);
}

#[test]
fn a_player_who_leaves_memory_while_it_awaits_the_lease_ends_no_server() {
    check(Fixed::default(), 52_021_548..52_021_549);
}

/// See journal/bugs/too-many-paths.md.
#[test]
fn a_seed_with_many_ways_to_one_state_is_judged_whole() {
    check(Fixed::default(), 13_000_303..13_000_304);
}

#[test]
fn a_client_that_was_away_for_two_eras_is_told_of_a_loss_that_another_client_has_heard_of() {
    for seed in [14_025_036, 14_039_352] {
        check(Fixed::default(), seed..seed + 1);
    }
}
