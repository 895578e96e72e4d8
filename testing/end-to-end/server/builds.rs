//! A server of another build, whose fingerprint is the cluster's.

use std::process::Command;

use rustix::process::Signal;

use crate::rig::Rig;
use crate::wait_until;

/// Its rules differ from Skyreach's only on inputs that the fingerprint never draws.
const ODD: &str = env!("CARGO_BIN_EXE_surefoot-buggy");

fn build_of(program: &str) -> String {
    let printed = Command::new(program).arg("build").output().unwrap().stdout;
    String::from_utf8(printed).unwrap().trim().into()
}

fn stop(rig: &mut Rig, server: usize) {
    rig.signal(server, Signal::TERM);
    assert!(rig.wait(server).success());
}

fn join(rig: &mut Rig, server: usize) {
    rig.start(server);
    wait_until("it serves", || rig.admin(server).status().is_ok_and(|it| it.is_protected()));
}

#[test]
fn another_build_is_refused_until_it_is_admitted_and_then_stays_admitted() {
    let mut rig = Rig::started(4);
    let first = std::mem::replace(&mut rig.program, ODD);

    stop(&mut rig, 0);
    for admitted in [None, Some(build_of(first))] {
        rig.configs[0].admit_build = admitted;
        rig.start(0);
        assert_eq!(rig.wait(0).code(), Some(1));
    }
    assert_eq!(
        rig.log(0).matches(&format!("set `admit_build = \"{}\"`", build_of(ODD))).count(),
        2
    );

    rig.configs[0].admit_build = Some(build_of(ODD));
    join(&mut rig, 0);
    stop(&mut rig, 1);
    join(&mut rig, 1);
    rig.program = first;
    stop(&mut rig, 0);
    join(&mut rig, 0);
}
