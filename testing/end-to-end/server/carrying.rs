//! Players who cannot reach their servers.

use std::time::Duration;

use crate::crowd::Crowd;
use crate::rig::Rig;

const LIMIT: Duration = Duration::from_secs(2);

#[test]
fn the_players_of_two_servers_of_six_that_they_cannot_reach_play_on() {
    let mut rig = Rig::new(6);
    rig.program = env!("CARGO_BIN_EXE_surefoot-brittle");
    rig.configs.iter_mut().for_each(|config| config.workers = 1);
    rig.start_all();
    let mut crowd = Crowd::playing(&rig.admin(0), 0..100);
    let before = crowd.play(2, |_| {});
    crowd.unreachable = [0, 3].map(|server| rig.configs[server].players.bind.ip()).into();
    let pause = crowd.play(6, |_| {});
    assert!(pause <= LIMIT || before > LIMIT, "a pause of {pause:?}");
}
