//! Creating the schema `surefoot`, and bringing an earlier version of it up to date.

use anyhow::{Context, Result, ensure};
use tokio_postgres::error::SqlState;

use super::session::{Session, unless_missing};

const VERSION: i32 = 3;
const EARLIER_VERSION: i32 = 2;
/// Of `procedures.sql`. Unlike a new version, a new edition shuts out no server that a patch has yet to replace.
const EDITION: &str = "edition 2";
const ASK_ENCODING: &str = "select current_setting('server_encoding')";
const FIND_VERSION: &str = "select version,
    obj_description(to_regprocedure('surefoot.unsigned(bigint)'), 'pg_proc') from surefoot.schema";

/// The SQL for the store's present run. Files that are put back, and a standby that is promoted,
/// have another start time. A dump that is restored, and a copy in a second database, have other paths.
macro_rules! run {
    () => {
        "hashtextextended(concat_ws(' ', extract(epoch from pg_postmaster_start_time()),
            pg_relation_filepath('surefoot.shards'), pg_relation_filepath('surefoot.players')), 0)"
    };
}
pub(super) use run;

/// Does nothing if the tables exist.
pub async fn create(session: &Session) -> Result<()> {
    let found = session.client.query_typed_one(ASK_ENCODING, &[]).await?;
    let encoding: &str = found.try_get(0)?;
    // SQL_ASCII keeps whatever bytes it is given.
    ensure!(
        ["UTF8", "SQL_ASCII"].contains(&encoding),
        "the database's encoding is {encoding}, which cannot hold every fact's name. Create it anew, \
         with `createdb --encoding UTF8 --locale C --template template0`"
    );
    let script = with_procedures(include_str!("schema.sql"));
    let create = async {
        match session.client.batch_execute(&script).await {
            Err(error) if error.code() == Some(&SqlState::DUPLICATE_TABLE) => Ok(()),
            created => created.context("cannot create the schema"),
        }
    };
    session.commit(create).await
}

/// Each new session calls this, since an earlier dump may be restored at any time. A database with
/// no schema passes: it is an empty store.
pub async fn upgrade(session: &Session) -> Result<()> {
    let found = session.client.query_typed(FIND_VERSION, &[]).await;
    let Some(row) = unless_missing(found)?.and_then(|mut rows| rows.pop()) else { return Ok(()) };
    let version: i32 = row.try_get(0)?;
    let edition: Option<&str> = row.try_get(1)?;
    if version == EARLIER_VERSION || (version == VERSION && edition < Some(EDITION)) {
        // It needs no standby: if it is lost, it is made again.
        let script = with_procedures(include_str!("upgrade.sql"));
        let script = format!("set local synchronous_commit = local; {script}");
        session.client.batch_execute(&script).await.context("cannot upgrade the schema")?;
        tracing::info!("the player store's schema now has version {VERSION}");
        return Ok(());
    }
    ensure!(version == VERSION, "its schema has version {version}, and this build needs {VERSION}");
    Ok(())
}

fn with_procedures(script: &str) -> String {
    format!(
        "{script}{}",
        include_str!("procedures.sql").replace(":run", run!()).replace(":edition", EDITION)
    )
}
