//! What a PostgreSQL `store.url` says. Every option in it is honoured, or refused by name.
//!
//! The driver's own parser lacks `sslrootcert` and two values of `sslmode`, and adds `?port=` to a
//! default port where libpq replaces that.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use percent_encoding::percent_decode_str;
use tokio_postgres::config::ChannelBinding;

use super::tls::Verify;

const DEFAULT_PORT: u16 = 5432;
const NO_PASSWORD: &str = "it must hold no password: put that in the secrets, as `store_password`";

#[derive(Debug, PartialEq, Eq)]
pub struct Url {
    /// A name that begins with `/` is the directory of a Unix socket.
    pub hosts: Vec<(String, u16)>,
    pub user: String,
    pub dbname: String,
    pub application_name: String,
    pub options: String,
    /// `None` turns TLS off.
    pub verify: Option<Verify>,
    pub root_certificates: Option<PathBuf>,
    pub channel_binding: ChannelBinding,
    pub connect_timeout: Option<Duration>,
}

impl Url {
    /// Takes what follows `postgres://`. No error quotes a part that might be a password.
    pub fn parse(text: &str) -> Result<Url> {
        let (location, query) = text.split_once('?').unwrap_or((text, ""));
        let (user, location) = location.rsplit_once('@').unwrap_or(("", location));
        ensure!(!user.contains(':'), NO_PASSWORD);
        let (addresses, dbname) = location.split_once('/').unwrap_or((location, ""));
        let (names, ports): (Vec<_>, Vec<_>) = addresses.split(',').map(split_port).unzip();
        let (mut names, mut ports) = (decode(&names.join(","))?, ports.join(","));
        let mut url = Url {
            hosts: Vec::new(),
            user: decode(user)?,
            dbname: decode(dbname)?,
            application_name: "surefoot".into(),
            options: String::new(),
            verify: Some(Verify::Full),
            root_certificates: None,
            channel_binding: ChannelBinding::Prefer,
            connect_timeout: None,
        };
        let mut given = Vec::new();
        for option in query.split('&').filter(|it| !it.is_empty()) {
            let (key, value) = option.split_once('=').context("an option lacks its `=`")?;
            ensure!(!given.contains(&key), "the option `{key}` is given twice");
            given.push(key);
            match key {
                "host" => names = decode(value)?,
                "port" => ports = decode(value)?,
                _ => url.set(key, decode(value)?)?,
            }
        }
        ensure!(!url.user.is_empty(), "it must name a user: postgres://USER@HOST");
        if url.dbname.is_empty() {
            url.dbname.clone_from(&url.user);
        }
        url.hosts = pair_up(&names, &ports)?;
        Ok(url)
    }

    fn set(&mut self, key: &str, value: String) -> Result<()> {
        match (key, value.as_str()) {
            ("user", _) => self.user = value,
            ("dbname", _) => self.dbname = value,
            ("application_name", _) => self.application_name = value,
            ("options", _) => self.options = value,
            ("sslrootcert", "system") => {}
            ("sslrootcert", _) => self.root_certificates = Some(value.into()),
            ("sslmode", "disable") => self.verify = None,
            ("sslmode", "verify-ca") => self.verify = Some(Verify::Issuer),
            ("sslmode", "prefer" | "require" | "verify-full") => self.verify = Some(Verify::Full),
            ("channel_binding", "disable") => self.channel_binding = ChannelBinding::Disable,
            ("channel_binding", "prefer") => self.channel_binding = ChannelBinding::Prefer,
            ("channel_binding", "require") => self.channel_binding = ChannelBinding::Require,
            // A server always looks for the primary, which satisfies each of these.
            ("target_session_attrs", "any" | "read-write" | "primary") => {}
            ("connect_timeout", _) => {
                let seconds = value.parse::<u16>().ok().filter(|it| *it > 0);
                let seconds = seconds.context("`connect_timeout` must be 1 or more seconds")?;
                self.connect_timeout = Some(Duration::from_secs(seconds.into()));
            }
            ("password", _) => bail!(NO_PASSWORD),
            ("sslmode" | "channel_binding" | "target_session_attrs", _) => {
                bail!("`{key}={value}` is not supported")
            }
            _ => bail!("the option `{key}` is not supported"),
        }
        Ok(())
    }
}

/// An IPv6 address is in brackets. The port is empty if none is given.
fn split_port(address: &str) -> (&str, &str) {
    match address.strip_prefix('[').and_then(|it| it.split_once(']')) {
        Some((name, port)) => (name, port.strip_prefix(':').unwrap_or(port)),
        None => address.split_once(':').unwrap_or((address, "")),
    }
}

/// As in libpq, there is one port for all hosts, or one for each.
fn pair_up(names: &str, ports: &str) -> Result<Vec<(String, u16)>> {
    let (names, ports) = (Vec::from_iter(names.split(',')), Vec::from_iter(ports.split(',')));
    ensure!(names.iter().all(|it| !it.is_empty()), "it must name a host");
    ensure!(
        ports.len() == 1 || ports.len() == names.len(),
        "it has {} hosts but {} ports",
        names.len(),
        ports.len()
    );
    let pair = |(name, port): (&&str, &&str)| {
        let port = if port.is_empty() { Ok(DEFAULT_PORT) } else { port.parse() };
        Ok((name.to_string(), port.map_err(|_| anyhow!("a `port` is no number up to 65535"))?))
    };
    names.iter().zip(ports.iter().cycle()).map(pair).collect()
}

fn decode(text: &str) -> Result<String> {
    Ok(percent_decode_str(text).decode_utf8().context("an escape is not UTF-8")?.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn hosts_and_ports_are_paired_as_libpq_pairs_them() {
        for (text, expected) in [
            ("u@a", &[("a", 5432)][..]),
            ("u@a:1,b,[::1]:3/db", &[("a", 1), ("b", 5432), ("::1", 3)]),
            ("u@a,b/db?port=6432", &[("a", 6432), ("b", 6432)]),
            ("u@a:1/db?host=b,c", &[("b", 1), ("c", 1)]),
            ("u@/db?host=a,b&port=1,2", &[("a", 1), ("b", 2)]),
            ("u@%2Frun%2Fpostgresql/db", &[("/run/postgresql", 5432)]),
        ] {
            let hosts = Url::parse(text).unwrap().hosts;
            assert_eq!(Vec::from_iter(hosts.iter().map(|it| (&*it.0, it.1))), expected, "{text}");
        }
    }
}
