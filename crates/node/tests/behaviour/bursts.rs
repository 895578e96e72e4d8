//! More commands for one player than it normally keeps the keys of.

use surefoot_game::SessionId;
use surefoot_node::admin::{Failure, Request, Response};
use surefoot_node::commands::MAX_PENDING_COMMANDS;

use crate::cluster::Cluster;
use crate::damage::answer;
use crate::overload::run_s;
use crate::restores::read;
use crate::store::OFFLINE;

const ONLINE: SessionId = SessionId(0);

fn command(session: SessionId, key: usize) -> Request {
    Request::Command { session, key: key as u128, bytes: [0; _] }
}

#[test]
fn no_burst_pushes_out_the_key_of_a_command_that_a_server_may_still_repeat() {
    let mut cluster = Cluster::playing();
    let receipt = answer(&mut cluster, command(ONLINE, 0));
    for batch in 1..=12 {
        (0..1_000).for_each(|nth| cluster.ask(command(ONLINE, 1_000 * batch + nth)));
        cluster.run(80);
    }
    assert_eq!(answer(&mut cluster, command(ONLINE, 0)), receipt);
    let refusal = answer(&mut cluster, command(ONLINE, 1));
    assert_eq!(refusal, Response::Failed(Failure::TooManyCommands));
    run_s(&mut cluster, 7);
    assert!(matches!(answer(&mut cluster, command(ONLINE, 1)), Response::Commanded(..)));
}

#[test]
fn a_deletion_forgets_no_key() {
    let mut cluster = Cluster::playing();
    let receipt = answer(&mut cluster, command(OFFLINE, 0));
    (1..MAX_PENDING_COMMANDS).for_each(|key| cluster.ask(command(OFFLINE, key)));
    cluster.run(50);
    let deletion = Request::Delete { session: OFFLINE, key: u128::MAX };
    assert_eq!(answer(&mut cluster, deletion), Response::Done);
    assert_eq!(answer(&mut cluster, command(OFFLINE, 0)), receipt);
    assert_eq!(read(&mut cluster, OFFLINE), None);
}

#[test]
fn an_old_burst_keeps_no_command_out_after_a_new_era() {
    let mut cluster = Cluster::playing();
    let command = |key| Request::Command { session: SessionId(0), key, bytes: [0; _] };
    for key in 0..8_192 {
        cluster.ask(command(key));
        cluster.run(if key % 1_024 == 1_023 { 5 } else { 0 });
    }
    (0..8).for_each(|_| cluster.run(250));
    crate::restores::enter_new_era(&mut cluster);
    let answer = crate::damage::answer(&mut cluster, command(9_999));
    assert!(matches!(answer, surefoot_node::admin::Response::Commanded(..)), "{answer:?}");
}
