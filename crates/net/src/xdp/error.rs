//! Why AF_XDP could not start, in words that say what to do about it.

use std::io;

/// Why AF_XDP could not start.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it all")]
pub enum XdpError {
    #[error("there is no network interface called {0:?}; `ip link` lists them")]
    NoSuchInterface(String),
    #[error(
        "not allowed to {0}: AF_XDP needs root, or CAP_NET_ADMIN, CAP_NET_RAW, CAP_BPF, \
         CAP_PERFMON and CAP_IPC_LOCK"
    )]
    NotPermitted(&'static str),
    #[error(
        "cannot {0}: a sandbox forbids the family AF_XDP or AF_NETLINK, as systemd's \
         RestrictAddressFamilies does, or this is not Linux 5.9 or later with CONFIG_XDP_SOCKETS"
    )]
    NoKernelSupport(&'static str),
    #[error(
        "{interface} gets its frames from its members ({members}), as a bond does, so AF_XDP would \
         get none: name the member that players' frames arrive on, or use sockets"
    )]
    HasMembers { interface: String, members: String },
    #[error(
        "the driver of {interface} will not run XDP ({cause}): it may lack native support, or need \
         an MTU of 1500, LRO off or fewer queues; `dmesg` may say which. Sockets work anywhere"
    )]
    DriverRefused { interface: String, cause: io::Error },
    #[error(
        "{0} already runs an XDP program, perhaps another server's; `ip link show {0}` names it"
    )]
    InterfaceBusy(String),
    #[error("queue {queue} of {interface} already has an AF_XDP socket")]
    QueueBusy { interface: String, queue: u32 },
    #[error("cannot lock the memory for frames: raise `ulimit -l`, or grant CAP_IPC_LOCK")]
    MemoryLimit,
    #[error("AF_XDP needs at least one port, from 1 to 65535, not {count} from {first}")]
    BadPorts { first: u16, count: u16 },
    #[error("there is no worker {worker} among {workers}")]
    NoSuchWorker { worker: u16, workers: u16 },
    #[error("cannot {step}: {cause}")]
    Other { step: &'static str, cause: io::Error },
}

impl XdpError {
    /// Explains the failures that can happen at any step.
    pub(crate) fn at(step: &'static str) -> impl Fn(io::Error) -> Self {
        move |cause| match cause.raw_os_error() {
            Some(libc::EPERM | libc::EACCES) => Self::NotPermitted(step),
            Some(libc::EAFNOSUPPORT | libc::ENOSYS) => Self::NoKernelSupport(step),
            Some(libc::ENOBUFS) => Self::MemoryLimit,
            _ => Self::Other { step, cause },
        }
    }
}

impl From<XdpError> for io::Error {
    fn from(error: XdpError) -> Self {
        Self::other(error)
    }
}
