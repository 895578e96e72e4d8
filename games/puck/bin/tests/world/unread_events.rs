//! No store or backup takes events, so whatever may lead an operator to discard the disks tells of them.

use super::*;

#[test]
fn a_backup_a_stop_and_an_adoption_each_tell_of_unread_events() {
    let mut studio = Studio::new();
    let log = studio.path("log");
    let admin = studio.serve(|| {
        let mut server = server();
        server.stderr(std::fs::File::options().append(true).create(true).open(&log).unwrap());
        server
    });
    play(&mut join(&admin, 1), way_to_plate, |it| it.events.count() > 0);
    let backup = run(studio.pointed(server().arg("backup").arg(studio.path("backup"))), 0);
    assert!(backup.contains("has not acknowledged at least"), "{backup}");

    studio.stop();
    assert!(std::fs::read_to_string(&log).unwrap().contains("has not acknowledged these events"));

    studio.start_store(server);
    let store = studio.settings.iter().find_map(|it| it.strip_prefix("store.url=surefoot://"));
    wait_until("the store listens", || std::net::TcpStream::connect(store.unwrap()).is_ok());
    let in_new_cluster = |command: &mut Command| {
        command.args(studio.settings.iter().map(|it| format!("--set={it}")));
        command.arg(format!("--set=coordinator.dir={}", studio.path("new").display()));
        run(studio.pointed(command.args(["--set=id=0", "--set=data=unused"])), 0)
    };
    let adopted = in_new_cluster(server().args(["adopt-store", "--yes", "--absent-are-stopped"]));
    assert!(adopted.contains("events"), "{adopted}");
    let disks = (0..4).map(|id| studio.path(&format!("data-{id}")));
    let saved = in_new_cluster(server().arg("save-disks").args(disks));
    assert!(saved.contains("unread events"), "{saved}");
}
