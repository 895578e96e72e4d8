//! A server that is set up wrongly says what is wrong, and harms nobody.

use std::fs;

use crate::rig::{Rig, run, surefoot};
use crate::wait_until;

#[track_caller]
fn assert_fails(outcome: Result<String, String>, reason: &str) {
    let error = outcome.unwrap_err();
    assert!(error.contains(reason), "expected `{reason}` in: {error}");
}

#[test]
fn a_bad_setting_is_named() {
    let rig = Rig::new(1);
    for (setting, reason) in [
        ("wrokers=2", "unknown field: found `wrokers`"),
        ("node.folowers=1", "`node.folowers`"),
        ("workers=many", "`workers`"),
        ("workers=0", "workers must be at least 1"),
        ("node.followers=4", "node.followers must be 1, 2 or 3"),
        ("cores=[0]", "one for each worker"),
        ("cores=[5000,5001]", "cores names 5000"),
        ("players.bind=0.0.0.0:7000", "players.advertise"),
        ("peers.bind=127.0.0.1:65535", "within 1 to 65535"),
        ("admin.bind=192.0.2.1:7600", "cannot bind 192.0.2.1:7600"),
        ("io=xdp", "xdp_interface"),
        ("coordinator.etcd=[\"http://127.0.0.1:1\"]", "either coordinator.dir or"),
        ("secrets=/nowhere", "cannot read /nowhere"),
        ("log.filter=a=b=c", "log.filter"),
        ("workers", "KEY=VALUE"),
    ] {
        assert_fails(run(rig.serve(0).args(["--set", setting])), reason);
    }
    let no_such_nic = ["--io", "xdp", "--xdp-interface", "nowhere0"];
    assert_fails(run(rig.serve(0).args(no_such_nic)), "no network interface called \"nowhere0\"");
    assert_fails(run(surefoot().arg("serve")), "missing field `id`");
    assert_fails(run(surefoot().args(["serve", "--config", "/nowhere"])), "/nowhere");
}

#[test]
fn flags_override_the_environment_which_overrides_the_file() {
    let rig = Rig::new(1);
    let serve = || {
        let mut command = rig.serve(0);
        command.env("SUREFOOT__NODE__FOLLOWERS", "4").env("SUREFOOT_PORT", "tcp://10.0.0.1:80");
        command
    };
    assert_fails(run(&mut serve()), "followers must be");
    let flags = ["--set", "node.followers=1", "--secrets", "/nowhere"];
    assert_fails(run(serve().args(flags)), "cannot read /nowhere");
    assert_fails(run(rig.serve(0).env("SUREFOOT__COLOUR", "red")), "colour");
}

#[test]
fn an_empty_variable_or_flag_overrides_nothing() {
    let rig = Rig::new(1);
    let serve = |flags: &[&str]| {
        let mut command = rig.serve(0);
        command.args(["--secrets", "/nowhere/e\u{301}"]).args(flags);
        command
    };
    assert_fails(run(serve(&[]).env("SUREFOOT__NODE__SAVED", "")), "`node.saved` is empty");
    assert_fails(run(serve(&[]).env("SUREFOOT__DATA", " ")), "`data` is empty");
    assert_fails(run(&mut serve(&["--set", "world=\"\""])), "`world` is empty");
    assert_fails(run(&mut serve(&[])), "cannot read /nowhere/e\u{301}");
}

#[test]
fn it_does_not_start_without_all_its_secrets() {
    let mut rig = Rig::new(1);
    let file = rig.configs[0].secrets.take().unwrap();
    assert_fails(run(&mut rig.serve(0)), "surefoot secrets");
    let admin = rig.secrets.admin[0].reveal();
    assert_fails(run(rig.serve(0).env("SUREFOOT_SECRET_ADMIN", admin)), "at least one secret");
    assert_fails(run(surefoot().arg("secrets").arg(&file)), "exists");
}

#[test]
fn it_must_agree_with_the_cluster_and_with_its_disk() {
    let mut rig = Rig::started(2);
    let with = |rig: &Rig, setting| run(rig.serve(0).args(["--set", setting]));
    assert_fails(
        with(&rig, "cluster.shards=8"),
        "cluster.shards is 8, but the cluster was made with 32",
    );
    assert_fails(with(&rig, "cluster.world_seed=8"), "cluster.world_seed is 8");
    assert_fails(run(&mut rig.serve(0)), "cannot bind");
    let status = rig.admin(0).status().unwrap();
    assert!(status.servers.iter().all(|server| server.member.incarnation.0 == 1));

    rig.stop_all();
    assert_fails(with(&rig, "workers=1"), "worker-1 exists");
    assert_fails(with(&rig, "id=9"), "belongs to");
    fs::remove_dir_all(rig.file("coordinator")).unwrap();
    assert_fails(run(&mut rig.serve(0)), "belongs to");
}

#[test]
fn a_second_server_with_one_id_ends_the_first() {
    let mut rig = Rig::new(2);
    rig.configs[1].id = rig.configs[0].id;
    rig.start(0);
    wait_until("the first is up", || rig.admin(0).status().is_ok());
    rig.start(1);
    assert_eq!(rig.wait(0).code(), Some(1));
    assert!(rig.log(0).contains("another process has registered as server 0"));
}

#[test]
fn no_other_user_may_read_a_disk_the_store_or_a_backup_even_if_they_could_before() {
    use std::fs::{Permissions, set_permissions};
    use std::os::unix::fs::PermissionsExt;

    let mut rig = Rig::started(2);
    rig.cli(&["backup", "saved"]).unwrap();
    let disks = std::fs::read_dir(&rig.configs[0].data).unwrap().map(|it| it.unwrap().path());
    let mut private = Vec::from_iter(disks.filter(|it| it.is_dir()));
    private.extend(["store/players.redb", "saved"].map(|name| rig.file(name)));
    assert_eq!(private.len(), 4);
    let assert_private = || {
        for path in &private {
            assert_eq!(path.metadata().unwrap().permissions().mode() & 0o077, 0, "{path:?}");
        }
    };
    assert_private();

    rig.stop_all();
    rig.kill_store();
    private.iter().for_each(|path| set_permissions(path, Permissions::from_mode(0o755)).unwrap());
    rig.start_store();
    rig.start_all();
    rig.cli(&["backup", "saved"]).unwrap();
    assert_private();
}

#[test]
fn a_server_ends_although_nobody_reads_its_log() {
    for is_closed in [false, true] {
        let rig = Rig::new(1);
        let _in_its_way = std::net::TcpListener::bind(rig.configs[0].admin.bind).unwrap();
        let (reader, mut writer) = std::os::unix::net::UnixStream::pair().unwrap();
        writer.set_nonblocking(true).unwrap();
        while std::io::Write::write(&mut writer, &[0; 512]).is_ok() {}
        writer.set_nonblocking(false).unwrap();
        let _reader = (!is_closed).then_some(reader);
        let server = rig.serve(0).stderr(std::os::fd::OwnedFd::from(writer)).spawn();
        let mut server = crate::views::Running(server.unwrap());
        crate::wait_until("it has ended", || server.0.try_wait().unwrap().is_some());
        assert_eq!(server.0.wait().unwrap().code(), Some(1));
    }
}
