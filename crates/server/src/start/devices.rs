//! Opens each worker's sockets and disk, and says clearly why if it cannot.

use std::collections::BTreeSet;
use std::fs;
use std::net::SocketAddr;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use surefoot_api::Secrets;
use surefoot_coordinator::ClusterRecord;
use surefoot_disk::{Disk, Held, Options};
use surefoot_net::thread::allowed_cores;
use surefoot_net::{Endpoint, SocketOptions, UdpEndpoint, XdpInterface};
use surefoot_node::disk::Recovered;
use surefoot_node::map::{Cluster, ServerId, WorkerId};
use surefoot_node::settings::Saved;
use surefoot_wire::bundle::{LEAST_RUN_BYTES, MAX_BUNDLE_BYTES};

use crate::config::{Config, Io, Listen};
use crate::process::OPENING_THREAD;
use crate::process::formats::NewFormats;
use crate::worker::Devices;
use crate::worker::disks::SharedDisk;

const OF_CLUSTER: &str = " of cluster ";

/// Most of a second at full load. Clients that wait in a queue send fewer packets, which drains it,
/// while a packet that is dropped leaves a gap that takes a round trip and more packets to fill.
const PLAYER_QUEUE_BYTES: usize = 8 << 20;

pub fn check_cores(cores: &[usize]) -> Result<()> {
    let allowed = allowed_cores()?;
    match cores.iter().find(|core| !allowed.contains(core)) {
        Some(core) => bail!("cores names {core}, but this process may only use {allowed:?}"),
        None => Ok(()),
    }
}

/// A worker's devices, and what its disk held.
type Opened = (Devices, Held);

/// Opens those of each worker. New formats are allowed at once, unless a patch has switched to this
/// release and no disk has been open under it.
pub fn open(
    config: &Config,
    secrets: &Secrets,
    record: &ClusterRecord,
) -> Result<(Vec<Opened>, NewFormats)> {
    check_no_disk_is_left_out(&config.data, config.workers)?;
    let players = match config.io {
        Io::Memif => super::memif::open(config, secrets)?,
        Io::Sockets | Io::Xdp => player_endpoints(config)?,
    };
    let max_datagram_bytes = config.node.peer_datagram_bytes().into();
    let options = SocketOptions {
        max_datagram_bytes,
        // Only those that a link has filled. Copies, which are as long as each other, must not be lost together.
        send_runs_from: Some(max_datagram_bytes),
        receive_runs: true,
        ..SocketOptions::default()
    };
    let peers = (0..config.workers).map(|index| bind(config.peers.nth(index), options));
    let peers = peers.collect::<Result<Vec<_>>>()?;
    let new_formats = NewFormats::default();
    if !record.has_switched() {
        new_formats.allow();
    }
    let disks = open_disks(config, &record.as_founded(), &new_formats)?;
    if disks.iter().any(|(disk, _)| disk.had_present_format()) {
        new_formats.allow();
    }
    let all = players.into_iter().zip(peers).zip(disks).map(|((players, peers), (disk, held))| {
        let marked_steps = config.marked_steps.as_deref().map(create_marked_steps).transpose()?;
        Ok((Devices { players, peers, disk: SharedDisk::new(disk), marked_steps }, held))
    });
    Ok((all.collect::<Result<_>>()?, new_formats))
}

/// Tries what [`open`] needs of the kernel for players' packets, and takes nothing.
pub fn rehearse(config: &Config) -> Result<()> {
    if let (Io::Xdp, Some(name), SocketAddr::V4(first)) =
        (config.io, &config.xdp_interface, config.players.bind)
    {
        XdpInterface::rehearse(name, (first, config.workers.into()))?;
    }
    let Some(folder) = &config.marked_steps else { return Ok(()) };
    new_marked_steps(folder).map(drop)
}

/// Fails unless [`open`] would take the disks, which must be those of a server that has run.
pub fn check_disks(config: &Config, cluster: &Cluster) -> Result<()> {
    check_no_disk_is_left_out(&config.data, config.workers)?;
    let mut disks = (0..config.workers).map(|index| disk_of(config, cluster, index));
    disks.try_for_each(|(dir, identity)| surefoot_disk::check_identity(&dir, &identity))?;
    let (first, _) = disk_of(config, cluster, 0);
    ensure!(
        first.exists(),
        "`data` names other disks than it has now: {} is missing",
        first.display()
    );
    Ok(())
}

/// Each worker has a new file at each start, since a kill may have cut the last one short.
fn create_marked_steps(folder: &Path) -> Result<fs::File> {
    Ok(new_marked_steps(folder)?.keep()?.0)
}

fn new_marked_steps(folder: &Path) -> Result<tempfile::NamedTempFile> {
    let file = fs::create_dir_all(folder)
        .and_then(|()| tempfile::Builder::new().prefix("worker-").tempfile_in(folder));
    file.with_context(|| {
        format!("cannot write in {}, which `marked_steps` names", folder.display())
    })
}

/// Names what the kernel lets one process have at a time, and [`open`] has taken: a port in this
/// network namespace, and the lock on a directory. Another machine can have the same address and a
/// copy of the disk, and looks just like this one after a reboot. So each name holds the boot's ID.
pub fn held_alone(config: &Config) -> BTreeSet<String> {
    let Ok(boot) = fs::read_to_string("/proc/sys/kernel/random/boot_id") else {
        tracing::warn!(
            "the boot's ID cannot be read, so `accept-loss` takes each start for a move"
        );
        return BTreeSet::new();
    };
    let inode =
        |path: &Path| fs::metadata(path).ok().map(|it| format!("{}:{}", it.dev(), it.ino()));
    let port = inode("/proc/self/ns/net".as_ref()).map(|it| format!("{it} {}", config.peers.bind));
    let lock = inode(&config.data.join("worker-0"));
    port.into_iter().chain(lock).map(|it| format!("{} {it}", boot.trim())).collect()
}

/// A disk that no worker opens may hold one of the two copies of a saved state.
fn check_no_disk_is_left_out(data: &Path, workers: u8) -> Result<()> {
    let first_left_out = data.join(format!("worker-{workers}"));
    ensure!(
        !first_left_out.exists(),
        "workers is {workers}, but {} exists: raise it, or drain the server and empty its directory",
        first_left_out.display()
    );
    Ok(())
}

fn player_endpoints(config: &Config) -> Result<Vec<Box<dyn Endpoint>>> {
    // Each relay chooses the size of its own bundles.
    let options = SocketOptions {
        max_datagram_bytes: MAX_BUNDLE_BYTES,
        dont_fragment: true,
        send_runs_from: Some(LEAST_RUN_BYTES),
        buffer_bytes: PLAYER_QUEUE_BYTES,
        ..SocketOptions::default()
    };
    let interface = config.xdp_interface.as_deref().filter(|_| config.io == Io::Xdp);
    bind_each(&config.players, config.workers, interface, options)
}

/// Opens `count` ports for players: by AF_XDP if an interface is named, and else as sockets.
pub fn bind_each(
    listen: &Listen,
    count: u8,
    xdp_interface: Option<&str>,
    options: SocketOptions,
) -> Result<Vec<Box<dyn Endpoint>>> {
    let Some(name) = xdp_interface else {
        return (0..count).map(|index| bind(listen.nth(index), options)).collect();
    };
    let SocketAddr::V4(first) = listen.bind else { bail!("AF_XDP needs an IPv4 address") };
    let log = |news: Result<&str, &str>| match news {
        Ok(news) => tracing::info!("{news}"),
        Err(news) => tracing::warn!("{news}"),
    };
    let interface = XdpInterface::attach_and_tell(name, (first, count.into()), options, log)?;
    let open = |index: u8| {
        let mut endpoint = interface.endpoint(index.into())?;
        endpoint.serve_at(&listen.all_advertised())?;
        Ok(Box::new(endpoint) as _)
    };
    (0..count).map(open).collect()
}

fn bind(listen: Listen, options: SocketOptions) -> Result<Box<dyn Endpoint>> {
    let (address, mut endpoint) = (listen.bind, UdpEndpoint::bind(listen.bind, options)?);
    endpoint.serve_at(&listen.all_advertised())?;
    let granted = endpoint.receive_buffer_bytes();
    if granted < options.buffer_bytes {
        tracing::warn!(%address, granted, "bursts may be dropped: raise net.core.rmem_max to 16 MiB");
    }
    Ok(Box::new(endpoint))
}

/// A worker's directory, and the identity of its disk.
fn disk_of(config: &Config, cluster: &Cluster, index: u8) -> (PathBuf, String) {
    let identity = format!("worker {}.{index}{}", config.id.0, of_cluster(cluster));
    (config.data.join(format!("worker-{index}")), identity)
}

/// All at once, since each has a journal to read.
fn open_disks(
    config: &Config,
    cluster: &Cluster,
    new_formats: &NewFormats,
) -> Result<Vec<(Disk, Held)>> {
    let mut threads = Vec::new();
    for index in 0..config.workers {
        let ((dir, identity), new_formats) = (disk_of(config, cluster, index), new_formats.clone());
        let thread = std::thread::Builder::new().name(OPENING_THREAD.into());
        // Otherwise a disk is proof only if its last frame, the seal, is whole.
        let copies_last_frame = config.node.saved == Saved::Disk;
        let allows_new_formats = Arc::new(move || new_formats.are_allowed());
        let options = Options { copies_last_frame, allows_new_formats, ..Options::default() };
        threads.push(thread.spawn(move || open_disk(&dir, &identity, options))?);
    }
    let opened = threads.into_iter().map(|thread| thread.join().map_err(|_| anyhow!("a panic"))?);
    opened.collect::<Result<_>>().context("cannot open the data directory")
}

/// The end of the identity of each of the cluster's disks.
pub fn of_cluster(cluster: &Cluster) -> String {
    format!("{OF_CLUSTER}{:016x}, {}", cluster.id, cluster.game)
}

/// Whether a disk's identity names this cluster and its game. The rest is from before any patch.
pub fn is_of_cluster(identity: &str, cluster: &Cluster) -> bool {
    identity.contains(&format!("{OF_CLUSTER}{:016x}, game {} ", cluster.id, cluster.game.name))
}

/// The ID of the cluster that a disk's identity names.
pub fn cluster_id(identity: &str) -> Option<u64> {
    u64::from_str_radix(identity.split_once(OF_CLUSTER)?.1.split_once(',')?.0, 16).ok()
}

/// The worker that a disk's identity names.
pub fn worker_id(identity: &str) -> Option<WorkerId> {
    let (server, index) = identity.strip_prefix("worker ")?.split_once(' ')?.0.split_once('.')?;
    Some(WorkerId { server: ServerId(server.parse().ok()?), index: index.parse().ok()? })
}

fn open_disk(dir: &Path, identity: &str, options: Options) -> Result<(Disk, Held)> {
    let (disk, recovered) = Disk::open_with(dir, identity, options)?;
    tracing::info!(dir = %dir.display(), shards = recovered.count(), "opened a disk");
    Ok((disk, recovered))
}

/// Reads a disk's replicas one at a time, since all their logs together can take gigabytes.
///
/// # Panics
/// If the disk no longer reads as it did when it was opened. Nothing has been written, so the next start judges it anew.
pub fn replicas(held: &Held) -> impl Iterator<Item = Recovered> + Clone {
    held.shards().map(|it| it.unwrap_or_else(|error| panic!("{error}")))
}
