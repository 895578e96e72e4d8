//! Eras that are no loss: an operator's `resume`, and a start of everything from sealed disks.

use std::process::Command;
use std::time::UNIX_EPOCH;

use rustix::process::Signal;
use surefoot_game::{Era, SessionId};
use surefoot_node::settings::Saved;
use surefoot_node::status::{ShardHealth, ShardStatus};

use crate::api::teleport;
use crate::player::Player;
use crate::rig::{Rig, run};
use crate::wait_until;

const ONLINE: SessionId = SessionId(1);

fn started(servers: u16, saved: Saved) -> Rig {
    let mut rig = Rig::new(servers);
    rig.configs.iter_mut().for_each(|config| config.node.saved = saved);
    rig.start_all();
    rig
}

fn crash_all(rig: &mut Rig) {
    (0..rig.configs.len()).for_each(|server| rig.signal(server, Signal::STOP));
    (0..rig.configs.len()).for_each(|server| rig.kill(server));
}

fn is_stalled(shard: &ShardStatus) -> bool {
    matches!(shard.health, ShardHealth::Stalled(_))
}

fn start_and_stall(rig: &mut Rig) {
    (0..rig.configs.len()).for_each(|server| rig.start(server));
    wait_for_stall(rig);
}

fn wait_for_stall(rig: &Rig) {
    let is_back =
        |it: &ShardStatus| matches!(&it.health, ShardHealth::Stalled(why) if !why.contains("down"));
    wait_until("every shard stalls", || {
        rig.admin(0).status().is_ok_and(|it| it.shards.iter().all(is_back))
    });
}

fn applied(rig: &Rig, session: SessionId) -> usize {
    let player = rig.admin(0).player(session).unwrap().unwrap();
    player.commands.map_or(0, |it| it.applied.len())
}

/// A player who has played, and has had one command applied.
fn commanded_player(rig: &Rig) -> Player {
    let player = Player::playing(&rig.admin(0), ONLINE);
    rig.admin(0).send_command(ONLINE, &teleport("gift", 1_000.0)).unwrap();
    wait_until("it is applied", || applied(rig, ONLINE) == 1);
    player
}

fn play_in_next_era(player: &Player, after: Era) -> Era {
    wait_until("it is in a later era", || player.seen().tick.era() > after);
    player.plays_on();
    player.seen().tick.era()
}

/// Every era of the next day would be one after the last, and a copy that is put back would repeat it.
#[test]
fn the_wrong_clock_of_the_server_that_takes_the_word_does_not_name_the_era() {
    let mut rig = started(3, Saved::Disk);
    let player = commanded_player(&rig);
    crash_all(&mut rig);
    rig.start_with_its_clock_off_by(0, "+1d");
    (1..3).for_each(|server| rig.start(server));
    wait_for_stall(&rig);
    rig.cli(&["resume", "--yes"]).unwrap();
    let era = play_in_next_era(&player, Era(0));
    rig.stop_all();
    let by_calendar = Era(0).next(UNIX_EPOCH.elapsed().unwrap().as_secs() + 60).unwrap();
    assert!(era < by_calendar, "{era:?} is ahead of {by_calendar:?}");
}

#[test]
fn a_crash_of_everything_stalls_until_it_is_resumed_and_then_has_lost_nothing() {
    let mut rig = started(3, Saved::Disk);
    let player = commanded_player(&rig);
    crash_all(&mut rig);
    start_and_stall(&mut rig);
    assert!(rig.cli(&["resume"]).unwrap_err().contains("nothing was done"));
    assert!(rig.admin(0).status().unwrap().is_stalled());

    assert!(rig.cli(&["resume", "--yes"]).unwrap().contains("no loss"));
    play_in_next_era(&player, Era(0));
    assert_eq!((player.seen().told_of_loss, applied(&rig, ONLINE)), (false, 1));
    assert!(rig.cli(&["resume", "--yes"]).unwrap().contains("No shard is stalled"));
}

#[test]
fn disks_that_were_not_synced_cannot_be_resumed_and_their_loss_can_be_accepted() {
    let mut rig = started(3, Saved::Memory);
    let player = commanded_player(&rig);
    crash_all(&mut rig);
    start_and_stall(&mut rig);
    let said = rig.cli(&["resume", "--yes"]).unwrap_err();
    assert!(said.contains("0 shards have resumed") && said.contains("node.saved"), "{said}");
    assert!(rig.admin(0).status().unwrap().shards.iter().all(is_stalled));

    rig.cli(&["accept-loss", "--yes"]).unwrap();
    play_in_next_era(&player, Era(0));
    assert!(player.seen().told_of_loss);
}

#[test]
fn a_resume_takes_the_shards_that_it_can_and_names_the_emptied_disks_of_the_others() {
    let mut rig = started(3, Saved::Disk);
    let kept = rig.configs[0].id;
    crash_all(&mut rig);
    rig.configs[1..].iter().for_each(|it| std::fs::remove_dir_all(&it.data).unwrap());
    start_and_stall(&mut rig);
    let before = rig.admin(0).status().unwrap().shards;
    let said = rig.cli(&["resume", "--yes"]).unwrap_err();
    assert!(said.contains("has no copy") && said.contains("accept-loss"), "{said}");
    for (before, after) in before.iter().zip(rig.admin(0).status().unwrap().shards) {
        assert_eq!(!is_stalled(&after), before.leader.unwrap().server == kept, "{said}");
    }
}

#[test]
fn a_resume_takes_the_same_care_of_absent_servers_as_an_accepted_loss() {
    let mut rig = started(5, Saved::Disk);
    crash_all(&mut rig);
    (0..2).for_each(|server| rig.start(server));
    wait_until("shards stall", || rig.admin(0).status().is_ok_and(|it| it.is_stalled()));
    let said = rig.cli(&["resume", "--yes"]).unwrap_err();
    assert!(said.contains("nothing was done") && said.contains("--absent-are-"), "{said}");
    assert!(rig.admin(0).status().unwrap().shards.iter().all(|it| it.era == Era(0)));
}

#[test]
fn no_tick_is_used_twice_when_disks_coordinator_and_store_are_all_put_back() {
    let mut rig = Rig::started(3);
    let player = commanded_player(&rig);
    let mut volumes = Vec::from_iter(rig.configs.iter().map(|it| it.data.clone()));
    volumes.extend(["coordinator", "store"].map(|name| rig.file(name)));
    let restart = |rig: &mut Rig, put_back: bool| {
        rig.stop_all();
        rig.kill_store();
        for volume in &volumes {
            let copy = volume.with_extension("copy");
            let (from, to) = if put_back { (&copy, volume) } else { (volume, &copy) };
            _ = std::fs::remove_dir_all(to);
            run(Command::new("cp").arg("-a").args([from, to])).unwrap();
        }
        rig.start_store();
        rig.start_all();
    };
    restart(&mut rig, false);
    let first = play_in_next_era(&player, Era(0));
    assert_eq!((player.seen().told_of_loss, applied(&rig, ONLINE)), (false, 1));

    restart(&mut rig, true);
    assert!(rig.admin(0).player(ONLINE).unwrap().unwrap().tick.era() > first);
    play_in_next_era(&player, first);
    assert!(player.seen().told_of_loss, "it had confirmed more than the copy holds");
}
