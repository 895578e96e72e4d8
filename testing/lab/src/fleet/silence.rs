//! Keeps a machine from answering for its killed server.
//!
//! The kernel would close the server's connections, and answer its ports with resets and "port
//! closed". Routing rules drop those, and need no program but `ip`. The lab's own connection and
//! an operator's login are not touched.

use std::net::IpAddr;
use std::process::Command;

use anyhow::Result;

use super::etcd;
use crate::rig::run_tool;

/// Marks the lab's rules, so that those of a lab that was killed can be found.
const PRIORITY: u16 = 7_500;

/// In force until this is dropped.
pub struct Silence(());

impl Silence {
    /// Silences the server at `address`, whose HTTP API is on `admin_port`.
    pub fn impose(address: IpAddr, admin_port: u16) -> Result<Silence> {
        let traffic = [
            format!("from {address} ipproto 1"),
            format!("ipproto 6 sport {admin_port}"),
            format!("ipproto 6 dport {admin_port}"),
            format!("ipproto 6 dport {}", etcd::CLIENT_PORT),
        ];
        let rules = traffic.map(|it| format!("rule add priority {PRIORITY} {it} blackhole\n"));
        let silence = Silence(());
        run_tool(Command::new("ip").args(["-batch", "-"]), &rules.concat())?;
        Ok(silence)
    }

    /// Removes every rule that a lab has left.
    pub fn lift() {
        let priority = PRIORITY.to_string();
        while run_tool(Command::new("ip").args(["rule", "del", "priority", &priority]), "").is_ok()
        {
        }
    }
}

impl Drop for Silence {
    fn drop(&mut self) {
        Silence::lift();
    }
}
