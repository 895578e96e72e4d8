//! Whether the store works, as the lab sees it. It does not use the servers' client, which could
//! otherwise excuse its own delays.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use futures::future::join_all;
use parking_lot::Mutex;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::{sleep, timeout};
use tokio_postgres::{Client, NoTls};

const LOOK_EVERY: Duration = Duration::from_millis(25);
/// Short, so that a packet which a filter has dropped does not hide the store's return.
const CONNECT_LIMIT: Duration = Duration::from_millis(200);
const COMMIT_LIMIT: Duration = Duration::from_secs(1);
/// It writes to the log and to no table, so its commit waits for the standbys.
const COMMIT: &str = "select pg_logical_emit_message(true, 'lab', '')";

/// Its thread ends when it is dropped.
pub struct Watch(Arc<Mutex<Seen>>);

#[derive(Default)]
struct Seen {
    /// The machine that last worked.
    primary: Option<usize>,
    struck_at: Option<Instant>,
    returned_at: Option<Instant>,
    is_over: bool,
}

impl Watch {
    /// `surefoot store` works if it refuses a stranger, with an alert of TLS or by hanging up. The
    /// kernel alone would do neither.
    pub fn embedded(address: SocketAddr) -> Result<Watch> {
        let refuses = move || async move {
            let mut stream = TcpStream::connect(address).await.ok()?;
            stream.write_all(b"stranger").await.ok()?;
            stream.read(&mut [0]).await.ok()
        };
        Watch::start(async move |seen| {
            let look = async || matches!(timeout(CONNECT_LIMIT, refuses()).await, Ok(Some(_)));
            keep_looking(seen, 0, look).await;
        })
    }

    /// PostgreSQL works if one of its machines commits.
    pub fn postgres(machines: Vec<tokio_postgres::Config>) -> Result<Watch> {
        Watch::start(async move |seen| {
            let watch = async |(index, config)| {
                let mut client = None;
                keep_looking(seen, index, async || commits(config, &mut client).await).await;
            };
            join_all(machines.iter().enumerate().map(watch)).await;
        })
    }

    fn start(watch: impl AsyncFnOnce(&Mutex<Seen>) + Send + 'static) -> Result<Watch> {
        let seen = Arc::<Mutex<Seen>>::default();
        let (theirs, mut builder) = (seen.clone(), tokio::runtime::Builder::new_current_thread());
        let runtime = builder.enable_all().build()?;
        std::thread::spawn(move || runtime.block_on(watch(&theirs)));
        Ok(Watch(seen))
    }

    pub fn primary(&self) -> Option<usize> {
        self.0.lock().primary
    }

    pub fn expect_return(&self) {
        let seen = &mut *self.0.lock();
        (seen.struck_at, seen.returned_at) = (Some(Instant::now()), None);
    }

    pub fn take_return(&self) -> Option<Instant> {
        self.0.lock().returned_at.take()
    }
}

impl Drop for Watch {
    fn drop(&mut self) {
        self.0.lock().is_over = true;
    }
}

async fn keep_looking(seen: &Mutex<Seen>, machine: usize, mut works: impl AsyncFnMut() -> bool) {
    while !seen.lock().is_over {
        let began = Instant::now();
        if works().await {
            let seen = &mut *seen.lock();
            seen.primary = Some(machine);
            if seen.struck_at.take_if(|at| *at < began).is_some() {
                seen.returned_at = Some(Instant::now());
            }
        }
        sleep(LOOK_EVERY).await;
    }
}

async fn commits(config: &tokio_postgres::Config, kept: &mut Option<Client>) -> bool {
    let client = match kept.take().filter(|client| !client.is_closed()) {
        Some(client) => client,
        None => {
            let Ok(Ok((client, driver))) = timeout(COMMIT_LIMIT, config.connect(NoTls)).await
            else {
                return false;
            };
            tokio::spawn(driver);
            client
        }
    };
    let attempt = async {
        let standby = client.query_typed_one("select pg_is_in_recovery()", &[]).await.ok()?.get(0);
        if standby { None } else { client.batch_execute(COMMIT).await.ok() }
    };
    let Ok(outcome) = timeout(COMMIT_LIMIT, attempt).await else {
        // Otherwise its session would wait for the standbys for ever.
        timeout(CONNECT_LIMIT, client.cancel_token().cancel_query(NoTls)).await.ok();
        return false;
    };
    *kept = Some(client);
    outcome.is_some()
}
