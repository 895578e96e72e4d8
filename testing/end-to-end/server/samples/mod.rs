//! Puts the data that an earlier build stored where a test's cluster finds it.

use std::fs;
use std::path::Path;
use std::process::Command;

use serde::Deserialize;
use surefoot_coordinator::{Kv, Write};

use crate::database::{Database, run};
use crate::etcd_cluster::EtcdCluster;

const SAMPLES: &str =
    concat!(env!("CARGO_MANIFEST_DIR"), "/../../../testing/end-to-end/server/samples");

#[derive(Deserialize)]
struct EtcdKey {
    key: String,
    value: String,
    version: u32,
}

pub fn unpack(sample: &str, into: &Path) {
    let archive = Path::new(SAMPLES).join(format!("{sample}.tar.gz"));
    run(Command::new("tar").args(["--no-same-owner", "-xzf"]).arg(archive).arg("-C").arg(into));
}

pub fn load_etcd_and_postgres(unpacked: &Path) -> (EtcdCluster, Database) {
    let (etcd, database) = (EtcdCluster::start(1), Database::start());
    let keys: Vec<EtcdKey> =
        serde_json::from_slice(&fs::read(unpacked.join("etcd.json")).unwrap()).unwrap();
    let kv = Kv::connect(&etcd.config(0), None).unwrap();
    for EtcdKey { key, value, version } in keys {
        // A key's version counts its writes, and the disks remember it.
        for expected in 0..version {
            let key = key.strip_prefix("surefoot/").unwrap().into();
            kv.settle(&Write { key, expected, value: value.clone() }).unwrap();
        }
    }
    drop(kv);
    let mut psql = database.connected("psql");
    psql.args(["-Xq", "-v", "ON_ERROR_STOP=1", "-d", "surefoot", "-c", "set role surefoot", "-f-"]);
    run(psql.stdin(fs::File::open(unpacked.join("store.sql")).unwrap()));
    (etcd, database)
}
