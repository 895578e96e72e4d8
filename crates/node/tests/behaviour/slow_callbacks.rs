//! Calls of the game whose number the backend has chosen, and for which no player may be blamed.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::time::Duration;

use surefoot_game::SessionId;
use surefoot_node::admin::Request;
use surefoot_node::commands::MAX_PENDING_COMMANDS;
use surefoot_node::counters::Count;
use surefoot_node::guard::{CallId, Guard};
use surefoot_wire::ShardId;

use crate::cluster::Cluster;
use crate::cluster::player::Player;
use crate::cluster::toy::{ON_COMMAND, ON_MIGRATION, ON_POSITION};
use crate::offline::read;
use crate::patches::patch;
use crate::slow_steps::{ToyClocks, run, spend};

const AWAY: u8 = 9;

thread_local! {
    static GUARDS: RefCell<Vec<Arc<Guard>>> = const { RefCell::new(Vec::new()) };
    /// The call that a watchdog would have seen last, and the microseconds that it has taken.
    static LAST_CALL: Cell<Option<(CallId, u64)>> = const { Cell::new(None) };
    static LONGEST_CALL_US: Cell<u64> = const { Cell::new(0) };
}

fn watch(cluster: &Cluster) {
    let workers = cluster.servers.iter().flat_map(|it| &it.worker);
    GUARDS.set(workers.map(|it| it.guard()).inspect(|it| it.set_clocks(ToyClocks)).collect());
}

/// It costs a client nothing.
fn work(micros: u64) {
    if let Some(call) = GUARDS.with_borrow(|all| all.iter().find_map(|it| it.current_call())) {
        let took = micros + LAST_CALL.get().filter(|it| it.0 == call).map_or(0, |it| it.1);
        LAST_CALL.set(Some((call, took)));
        LONGEST_CALL_US.set(LONGEST_CALL_US.get().max(took));
        spend(micros, 0);
    }
}

/// Returns what the commands make of the third byte of the player's first state.
fn send_commands(cluster: &mut Cluster, player: u8, count: usize) -> u8 {
    let mut result = player;
    for key in 1..=count as u128 {
        let bytes = std::array::from_fn(|at| if at == 0 { (key * key % 101) as u8 } else { 0 });
        cluster.ask(Request::Command { session: SessionId(player.into()), key, bytes });
        cluster.run(if key == 1 { 3 } else { 0 });
        result ^= bytes[0];
    }
    cluster.run(10);
    assert_eq!(read(cluster, SessionId(player.into())).commands.unwrap().pending.len(), count);
    result
}

#[test]
fn waiting_commands_are_applied_once_and_make_neither_a_long_call_nor_a_long_pass() {
    for (players, commands) in [(1, MAX_PENDING_COMMANDS), (40, 100)] {
        let (mut cluster, players) = (Cluster::playing(), AWAY..AWAY + players);
        let results =
            Vec::from_iter(players.clone().map(|it| send_commands(&mut cluster, it, commands)));
        watch(&cluster);
        ON_COMMAND.set(|| work(200));
        cluster.players.extend(players.clone().map(|it| Player::new(cluster.now, it)));
        cluster.players.iter_mut().for_each(|it| it.input = Some([1, 1, 1]));
        let longest_pass = run(&mut cluster, 20);
        cluster.servers[cluster.leader()].worker = None;
        let longest_pass = longest_pass.max(run(&mut cluster, 400));
        assert_eq!(LONGEST_CALL_US.get(), 200);
        assert!(longest_pass <= Duration::from_millis(60), "{longest_pass:?}");
        for (player, result) in players.zip(results) {
            let saved = read(&mut cluster, SessionId(player.into()));
            assert_eq!((saved.state[2], saved.commands.unwrap().pending.len()), (result, 0));
            assert!(saved.online && !saved.quarantined);
        }
    }
}

#[test]
fn a_stream_of_costly_commands_does_not_have_their_player_called_slow() {
    let mut cluster = Cluster::playing();
    watch(&cluster);
    ON_COMMAND.set(|| work(1_500));
    for key in 0..600 {
        cluster.ask(Request::Command { session: SessionId(0), key, bytes: [0; _] });
        if key % 3 == 0 {
            run(&mut cluster, 1);
        }
    }
    assert!(LONGEST_CALL_US.get() > 0);
    assert_eq!(cluster.count(Count::Quarantines), 0);
}

#[test]
fn nobody_is_quarantined_for_being_migrated_at_each_of_many_reads() {
    let mut cluster = Cluster::playing();
    send_commands(&mut cluster, AWAY, 1);
    patch(&mut cluster, 2);
    watch(&cluster);
    ON_MIGRATION.set(|| work(5_000));
    for _ in 0..100 {
        run(&mut cluster, 1);
        assert!(!read(&mut cluster, SessionId(AWAY.into())).quarantined);
    }
    assert_eq!(LONGEST_CALL_US.get(), 5_000);
}

#[test]
fn a_position_that_a_step_would_pay_for_is_not_slow_however_often_it_is_asked_for() {
    let quarantines = |position: fn(&[u8; 70])| {
        let mut cluster = Cluster::playing();
        watch(&cluster);
        ON_POSITION.set(position);
        for _ in 0..100 {
            let region = [(); 3].map(|()| i64::MIN..=i64::MAX);
            let glance = Request::Glance { shard: ShardId(0), region };
            (0..10).for_each(|_| cluster.ask(glance.clone()));
            run(&mut cluster, 1);
        }
        cluster.count(Count::Quarantines)
    };
    assert_eq!([quarantines(|_| work(3_000)), quarantines(|_| work(15_000))], [0, 2]);
}
