//! Real servers whose clocks are wrong, and ones that have been frozen.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::thread::sleep;
use std::time::{Duration, UNIX_EPOCH};

use rustix::process::Signal;
use serde_json::json;
use surefoot_client::{Refusal, Status};
use surefoot_game::{Era, SessionId, WorldTime};
use surefoot_server::AdminClient;
use surefoot_server::api::{AcceptLoss, TokenRequest};
use surefoot_wire::{Claims, Entropy, Key, Keyring};

use crate::player::{Player, token};
use crate::rig::{Rig, run, with_clock_off_by};
use crate::wait_until;

const ALICE: SessionId = SessionId(1);

fn unix_ms() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_millis() as u64
}

/// Sends a request, and does not wait for its answer.
fn post(rig: &Rig, server: usize, path: &str, body: &str) -> TcpStream {
    let mut link = TcpStream::connect(rig.configs[server].admin.bind).unwrap();
    let (secret, length) = (rig.secrets.admin[0].reveal(), body.len());
    let not_after = crate::deadlines::in_seconds(600);
    let request = format!(
        "POST {path} HTTP/1.1\r\nHost: surefoot\r\nConnection: close\r\nAuthorization: Bearer {secret}\r\n\
         Surefoot-Not-After: {not_after}\r\n\
         Content-Type: application/json\r\nContent-Length: {length}\r\n\r\n{body}"
    );
    link.write_all(request.as_bytes()).unwrap();
    link
}

#[test]
fn a_server_that_starts_with_a_wrong_clock_never_tells_that_time() {
    let mut rig = Rig::started(3);
    for offset in ["+0.9", "+1h"] {
        rig.kill(2);
        rig.start_with_its_clock_off_by(2, offset);
        let (admin, mut answers) = (rig.admin(2), 0);
        wait_until("it has told the time often", || {
            let Ok(told) = admin.world_time() else { return false };
            assert!(told <= WorldTime::from_unix_ms(unix_ms() + 100), "it is ahead");
            answers += 1;
            answers == 50
        });
    }
}

#[test]
fn two_clocks_that_disagree_name_no_era_of_their_own() {
    let mut rig = Rig::started(3);
    let admin = rig.admin(0);
    rig.kill(1);
    rig.start_with_its_clock_off_by(1, "+1d");
    wait_until("it is back", || rig.admin(1).status().is_ok_and(|it| it.is_protected()));
    rig.signal(2, Signal::TERM);
    rig.wait(2);
    wait_until("an era begins", || admin.accept_loss(AcceptLoss::All { after: Era(0) }).is_ok());
    let shards = admin.status().unwrap().shards;
    assert!(shards.iter().all(|it| it.era.began_before(unix_ms() + 60_000)), "{shards:?}");
}

#[test]
fn a_restart_of_all_needs_nobody_while_two_clocks_of_four_are_ahead() {
    let mut rig = Rig::started(4);
    for server in [0, 1] {
        rig.signal(server, Signal::TERM);
        rig.wait(server);
        rig.start_with_its_clock_off_by(server, "+1h");
        wait_until("it is back", || rig.admin(server).status().is_ok_and(|it| it.is_protected()));
        let noted = rig.configs[server].data.join("clock-error-ms");
        wait_until("it has noted its clock's error", || noted.exists());
    }
    (0..4).for_each(|server| rig.signal(server, Signal::TERM));
    (0..4).for_each(|server| _ = rig.wait(server));
    (0..2).for_each(|server| rig.start_with_its_clock_off_by(server, "+1h"));
    (2..4).for_each(|server| rig.start(server));
    let admin = rig.admin(0);
    wait_until("all shards go on", || admin.status().is_ok_and(|it| it.is_protected()));
    let shards = admin.status().unwrap().shards;
    assert!(shards.iter().all(|it| it.era.began_before(unix_ms() + 60_000)), "{shards:?}");
}

#[test]
fn a_machine_whose_clock_is_wrong_adopts_no_store() {
    let mut rig = Rig::started(2);
    rig.stop_all();
    std::fs::remove_dir_all(rig.file("coordinator")).unwrap();
    let words = ["adopt-store", "--config=server-0.toml", "--absent-are-stopped", "--yes"];
    let mut adopt = rig.command(&words);
    let said = run(with_clock_off_by(&mut adopt, "+1d")).unwrap_err();
    assert!(said.contains("nothing was done") && said.contains("clocks"), "{said}");
    rig.cli(&words).unwrap();
}

/// The store's clock and that of `adopt-store` are both off. Returns the era in which a player then
/// plays, on servers whose clocks are right.
fn era_after_an_adoption_by_clocks_off_by(offset: &str) -> Era {
    let mut rig = Rig::started(2);
    rig.stop_all();
    rig.kill_store();
    rig.start_store_with_its_clock_off_by(offset);
    let disks = rig.configs.iter().map(|it| it.data.clone());
    disks.chain([rig.file("coordinator")]).for_each(|it| std::fs::remove_dir_all(it).unwrap());
    let words = ["adopt-store", "--config=server-0.toml", "--absent-are-stopped", "--yes"];
    wait_until("it is adopted", || {
        run(with_clock_off_by(&mut rig.command(&words), offset)).is_ok()
    });
    rig.start_all();
    let admin = rig.admin(0);
    let _alice = Player::playing(&admin, ALICE);
    admin.player(ALICE).unwrap().unwrap().tick.era()
}

#[test]
fn after_an_adoption_by_clocks_that_are_behind_the_servers_name_an_era_by_their_own() {
    let began = unix_ms();
    assert!(!era_after_an_adoption_by_clocks_off_by("-1d").began_before(began));
}

/// Later eras then count on from it, so a site that is put back uses them again.
#[test]
#[should_panic(expected = "adopted-ahead")]
fn after_an_adoption_by_clocks_that_are_ahead_eras_follow_the_calendar() {
    let era = era_after_an_adoption_by_clocks_off_by("+1d");
    assert!(era.began_before(unix_ms() + 60_000), "adopted-ahead");
}

#[test]
fn the_status_says_when_there_is_no_date() {
    let mut rig = Rig::new(2);
    rig.start(0);
    rig.start_with_its_clock_off_by(1, "+1d");
    wait_until("the status says so", || {
        let said = rig.command(&["status"]).output().unwrap().stdout;
        String::from_utf8_lossy(&said).contains("Servers 0, 1 admit nobody")
    });
    assert!(rig.admin(0).world_time().is_err());
}

#[test]
fn a_token_from_after_a_kicks_answer_is_good_even_by_a_slow_clock() {
    let rig = Rig::started(3);
    let (admin, keys) = (rig.admin(0), Keyring::for_tokens(&rig.secrets.tokens).unwrap());
    let usual = token(&admin, ALICE);
    wait_until("she is kicked", || admin.kick(ALICE).is_ok());
    let claims = Claims {
        session: ALICE,
        issued_unix_ms: unix_ms() - 950,
        expires_unix_ms: u64::MAX,
        key: Key([7; 16]),
        is_new_account: false,
    };
    let entropy = &mut Entropy::new([7; 32]);
    let alice =
        Player::knocking(claims.issue(&keys, entropy, usual.world_seed, usual.endpoints, false));
    let is_refused = || alice.seen().status == Status::Refused(Refusal::Superseded);
    wait_until("she is answered", || is_refused() || alice.seen().logins > 0);
    assert!(!is_refused());
}

/// The clocks of the first two servers have just been set forward, and the third's date may still trail,
/// as after a hypervisor's pause. Also gives a player of the third.
fn with_a_trailing_server() -> (Rig, SessionId) {
    let mut rig = Rig::new(3);
    let clock = [0, 1].map(|server| rig.start_with_a_clock_to_set(server))[0].clone();
    rig.start(2);
    let admin = rig.admin(2);
    wait_until("all is protected", || admin.status().is_ok_and(|it| it.is_protected()));
    let session = (1..).map(SessionId).find(|it| rig.owner(*it) == 2).unwrap();
    std::fs::write(clock, "+1h").unwrap();
    let (ahead, soon) = (rig.admin(0), WorldTime::from_unix_ms(unix_ms() + 600_000));
    wait_until("the date has moved", || ahead.world_time().is_ok_and(|it| it > soon));
    (rig, session)
}

fn bars_a_token_from_servers_that_are_ahead(bar: fn(&AdminClient, SessionId) -> bool) {
    let (rig, session) = with_a_trailing_server();
    let (admin, token) = (rig.admin(2), token(&rig.admin(0), session));
    wait_until("she is barred", || bar(&admin, session));
    let player = Player::knocking(token);
    let is_refused = || player.seen().status == Status::Refused(Refusal::Superseded);
    wait_until("she is answered", || is_refused() || player.seen().logins > 0);
    assert!(is_refused());
}

#[test]
fn a_kick_bars_a_token_from_servers_whose_clocks_have_just_been_set_forward() {
    bars_a_token_from_servers_that_are_ahead(|admin, session| admin.kick(session).is_ok());
}

#[test]
fn a_deletion_bars_a_token_from_servers_whose_clocks_have_just_been_set_forward() {
    bars_a_token_from_servers_that_are_ahead(|admin, session| admin.delete(session, "k").is_ok());
}

#[test]
fn a_server_whose_date_trails_issues_no_old_token() {
    let ((rig, session), soon) = (with_a_trailing_server(), unix_ms() + 1_800_000);
    let issued = rig.admin(2).token(&TokenRequest::new(session));
    assert!(!issued.is_ok_and(|it| it.expires_unix_ms < soon));
}

#[test]
fn a_server_whose_date_trails_takes_no_late_word() {
    let ((rig, _), mut answer) = (with_a_trailing_server(), String::new());
    let mut word = post(&rig, 2, "/v1/accept-loss", r#"{"shards": "all", "after": 0}"#);
    word.read_to_string(&mut answer).unwrap();
    assert!(answer.starts_with("HTTP/1.1 503"), "{answer}");
    assert!(rig.admin(0).status().unwrap().shards.iter().all(|it| it.era == Era(0)));
}

#[test]
fn a_kick_that_has_waited_at_a_frozen_server_spares_a_player_who_has_come_back() {
    let rig = Rig::started(3);
    let owner = rig.owner(ALICE);
    let (admin, frozen) = (rig.admin(owner), (owner + 1) % 3);
    rig.signal(frozen, Signal::STOP);
    let mut first_try = post(&rig, frozen, &format!("/v1/players/{ALICE}/kick"), "");
    wait_until("she is kicked", || admin.kick(ALICE).is_ok());
    let alice = Player::playing(&admin, ALICE);

    rig.signal(frozen, Signal::CONT);
    first_try.read_to_end(&mut Vec::new()).unwrap();
    alice.plays_on();
}

/// To the frozen server, the step looks like the end of a hypervisor's pause.
#[test]
fn a_kick_that_is_cut_short_by_a_freeze_acts_once_although_the_date_jumps() {
    let mut rig = Rig::new(3);
    let clock = [0, 1, 2].map(|server| rig.start_with_a_clock_to_set(server))[0].clone();
    wait_until("all is protected", || rig.admin(0).status().is_ok_and(|it| it.is_protected()));
    let owner = rig.owner(ALICE);
    let (admin, frozen) = (rig.admin(owner), (owner + 1) % 3);
    let alice = Player::playing(&admin, ALICE);
    let mut kick = post(&rig, frozen, &format!("/v1/players/{ALICE}/kick"), "");
    wait_until("she is kicked", || matches!(alice.seen().status, Status::Ended(_)));
    rig.signal(frozen, Signal::STOP);
    std::fs::write(clock, "+1h").unwrap();
    let soon = WorldTime::from_unix_ms(unix_ms() + 600_000);
    wait_until("the date has moved", || admin.world_time().is_ok_and(|it| it > soon));
    let alice = Player::playing(&admin, ALICE);

    rig.signal(frozen, Signal::CONT);
    kick.read_to_end(&mut Vec::new()).unwrap();
    alice.plays_on();
}

#[test]
fn a_server_that_thaws_does_not_go_by_the_date_of_its_freeze() {
    let rig = Rig::started(3);
    let now = || WorldTime::from_unix_ms(unix_ms());
    let sources = Vec::from_iter((0..4).map(|it| rig.admin(0).figure_source(format!("zone-{it}"))));
    let mut taken = 0;
    for _ in 0..8 {
        rig.signal(0, Signal::STOP);
        // These wait in the server's sockets, and ask for the date as it wakes.
        let waiting = [(); 8].map(|()| {
            let list = json!({ "source": "late", "world_time": now(), "figures": [] });
            post(&rig, 0, "/v1/figures", &list.to_string())
        });
        sleep(Duration::from_millis(1_500));
        let thawed = now();
        rig.signal(0, Signal::CONT);
        waiting.into_iter().for_each(|mut it| _ = it.read_to_end(&mut Vec::new()));
        for source in &sources {
            let (asked, told) = (now(), source.show(now(), Vec::new()));
            taken += usize::from(told.is_ok());
            match told {
                Ok(time) => assert!(time + 50 > thawed),
                Err(why) => assert!(
                    now() > asked + 50 || !why.to_string().contains("must be within"),
                    "{why}"
                ),
            }
        }
    }
    assert!(taken > 0, "no list was taken");
}
