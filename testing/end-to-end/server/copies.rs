//! Copies that an operator takes, which must be whole or refused: those of disks, and backups.

use std::fs;
use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::os::unix::fs::{FileTypeExt, symlink};
use std::process::{Command, Stdio};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::thread::spawn;
use std::time::Duration;

use rustix::process::{Pid, Signal, kill_process};
use surefoot_game::{Era, SessionId};

use crate::api::teleport;
use crate::player::Player;
use crate::rig::{Rig, run};
use crate::stopping::lose_the_coordinator;
use crate::store::{VOUCHED, adopt};
use crate::wait_until;

#[test]
fn copies_of_disks_that_lack_a_workers_directory_are_refused() {
    let mut rig = Rig::new(3);
    rig.configs[2].workers = 1;
    rig.start_all();
    rig.kill(2);
    (0..2).for_each(|server| rig.signal(server, Signal::TERM));
    (0..2).for_each(|server| _ = rig.wait(server));
    let disks = lose_the_coordinator(&rig);
    adopt(&rig, 0, VOUCHED).unwrap();
    let save =
        |flags| rig.cli(&[&["save-disks", "--config=server-0.toml"][..], &disks, flags].concat());
    save(&[]).unwrap();

    // What is left looks like three servers of one worker each, and the third has every shard.
    (0..2).for_each(|it| fs::remove_dir_all(rig.file(disks[it]).join("worker-1")).unwrap());
    let refusal = save(&[]).unwrap_err();
    assert!(refusal.contains(": worker-1 of server 0, worker-1 of server 1."), "{refusal}");
    save(&["--others-are-lost"]).unwrap();
}

#[test]
fn a_backup_goes_through_a_link_and_replaces_no_pipe() {
    let rig = Rig::started(2);
    fs::create_dir(rig.file("vault")).unwrap();
    fs::write(rig.file("vault/world"), "last year's").unwrap();
    symlink("vault/world", rig.file("link")).unwrap();
    rig.cli(&["backup", "link"]).unwrap();
    assert!(fs::read_to_string(rig.file("vault/world")).unwrap().contains("blake3"));

    run(Command::new("mkfifo").arg(rig.file("pipe"))).unwrap();
    symlink("unmounted/world", rig.file("dangling")).unwrap();
    assert!(rig.cli(&["backup", "pipe"]).unwrap_err().contains("not a plain file"));
    assert!(rig.cli(&["backup", "dangling"]).unwrap_err().contains("leads to no file"));
    assert!(rig.file("link").is_symlink() && rig.file("dangling").is_symlink());
    assert!(fs::metadata(rig.file("pipe")).unwrap().file_type().is_fifo());
}

#[test]
fn a_backup_that_is_interrupted_leaves_no_file() {
    let mut rig = Rig::started(2);
    fs::create_dir(rig.file("vault")).unwrap();
    // So that the backup waits.
    rig.kill_store();
    let files = || fs::read_dir(rig.file("vault")).unwrap().count();
    let mut backup = rig.command(&["backup", "vault/world"]).spawn().unwrap();
    wait_until("it has begun to write", || files() == 1);
    kill_process(Pid::from_child(&backup), Signal::INT).unwrap();
    assert!(!backup.wait().unwrap().success());
    assert_eq!(files(), 0);
}

#[test]
fn a_restore_logs_nobody_out_while_the_store_is_away() {
    let mut rig = Rig::started(2);
    let player = Player::playing(&rig.admin(0), SessionId(1));
    rig.cli(&["backup", "saved"]).unwrap();
    rig.kill_store();
    let refusal = rig.cli(&["restore", "saved", "--while-online"]).unwrap_err();
    assert!(rig.admin(0).status().unwrap().shards.iter().all(|it| it.era == Era(0)));
    assert!(refusal.contains("nothing was done"), "{refusal}");
    player.plays_on();
}

/// A way to `server` that holds each request for a new era up, until the sender that it gives is dropped.
fn holding_eras_up(server: SocketAddr) -> (SocketAddr, Receiver<Sender<()>>) {
    let (listener, (hold, held)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let address = listener.local_addr().unwrap();
    let pass_on = move |mut client: TcpStream, hold: Sender<_>| -> io::Result<()> {
        let (mut server, mut bytes) = (TcpStream::connect(server)?, [0; 4_096]);
        let (mut answers, mut back) = (server.try_clone()?, client.try_clone()?);
        spawn(move || io::copy(&mut answers, &mut back));
        while let length @ 1.. = client.read(&mut bytes)? {
            if bytes[..length].starts_with(b"POST /v1/accept-loss") {
                let (release, released) = channel();
                hold.send(release).unwrap();
                released.recv().unwrap_err();
            }
            server.write_all(&bytes[..length])?;
        }
        Ok(())
    };
    spawn(move || {
        for client in listener.incoming() {
            let hold = hold.clone();
            spawn(move || pass_on(client?, hold));
        }
    });
    (address, held)
}

#[test]
fn a_restore_spares_whoever_leaves_visits_or_is_deleted_before_it_has_begun_its_era() {
    let rig = Rig::started(2);
    let (admin, all @ [leaves, visits, deleted, _]) = (rig.admin(0), [1, 2, 3, 4].map(SessionId));
    all.iter().for_each(|it| _ = admin.send_command(*it, &teleport("exist", 0.0)).unwrap());
    rig.cli(&["backup", "saved"]).unwrap();
    let leaving = Player::playing(&admin, leaves);

    let (address, held) = holding_eras_up(rig.configs[0].admin.bind);
    let mut restore =
        rig.command(&["restore", "saved", "--while-online", &format!("--cluster={address}")]);
    let restore = restore.stderr(Stdio::piped()).spawn().unwrap();
    let era = held.recv_timeout(Duration::from_secs(60)).unwrap();
    leaving.leave();
    Player::playing(&admin, visits).leave();
    admin.delete(deleted, "erasure").unwrap();
    wait_until("both are offline", || admin.online().unwrap() == 0);
    drop(era);

    let said = String::from_utf8(restore.wait_with_output().unwrap().stderr).unwrap();
    assert_eq!(admin.player(deleted).unwrap(), None);
    assert!(said.trim_end().ends_with("keep their states: 1 2 3"), "{said}");
}
