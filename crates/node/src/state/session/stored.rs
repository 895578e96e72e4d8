//! A session as bytes: in a row of the store, and in a snapshot or the log.

use std::sync::Arc;

use surefoot_game::bytemuck::{cast_slice, pod_read_unaligned};
use surefoot_game::{Era, Game, SessionId, Tick, Zeroable};
use surefoot_wire::Rejected;
use surefoot_wire::codec::{Reader, Writer};
use surefoot_wire::digest::StateDigest;
use surefoot_wire::join::{Dismissal, Stamp};
use surefoot_wire::state::Mark;

use super::{Connection, Session, snapshot_every};
use crate::commands::CommandLog;
use crate::draft::{Hole, MOST_WRITTEN_BYTES};
use crate::map::{Cluster, ReleaseMark};
use crate::state::format::{StateFormat, Unmigrated};
use crate::state::offers;
use crate::store::{Row, Term};

/// The first byte of what a row holds beside the state. A row may lie in the store for years.
const ROW_FORMAT: u8 = 1;
/// In the place of that byte, in a row that was rescued from a disk: the version that it had there
/// follows, and then all the rest.
const RESCUED_ROW_FORMAT: u8 = 2;
/// Precedes a session's `oldest_import`, in the place of the flag that says whether it has commands.
const HAS_OLDEST_IMPORT: u8 = 2;
/// Flags that share a number with the last login's era, whose own bits are all lower. Rows and
/// snapshots from before these flags have none set, and so read as they are.
const HAS_UNTOLD_LOSS: u64 = 1 << 32;
const HAS_DISMISSED: u64 = 1 << 33;
const IS_NEWCOMER: u64 = 1 << 34;
const HAS_CONTINUES_FROM: u64 = 1 << 35;
const HAS_BAR: u64 = 1 << 36;
const HAS_RELEASE_MARK: u64 = 1 << 37;
/// In the place of the flag that says whether a session is deleted: its state's format follows. It has
/// no bytes if the session is deleted.
const IS_UNMIGRATED: u8 = 2;
/// It shares a byte with the flag that says whether a session is playing: its offers follow.
const HAS_OFFERS: u8 = 2;

impl<G: Game> Session<G> {
    /// The player as it would be offline. The connection is left out, since its key is a secret.
    pub fn to_row(&self, cluster: &Cluster, term: Term, position: Option<[i64; 3]>) -> Row {
        assert!(self.is_current(), "a row has the state at its tick");
        let mut rest = vec![ROW_FORMAT];
        rest.put_u64(cluster.id);
        self.write_lasting(&mut rest, CommandLog::write);
        let state = (!self.is_deleted).then(|| self.state_bytes().to_vec());
        let (session, tick, revision) = (self.id, self.tick, self.revision);
        let game_version = self.earlier_version().unwrap_or(cluster.game.version);
        Row { session, tick, revision, term, game_version, position, state, rest }
    }

    /// Refuses a row of a later version of the game than the cluster's.
    pub fn from_row(row: &Row, cluster: &Cluster) -> Result<Self, Rejected> {
        let mut session = Session::new(row.session, G::State::zeroed());
        match (&row.state, row.game_version) {
            (None, _) => {}
            (_, version) if version > cluster.game.version => return Err(Rejected::Malformed),
            (Some(bytes), version) => session
                .set_state_bytes((version < cluster.game.version).then_some(version), bytes)?,
        }
        (session.tick, session.revision) = row.version();
        session.is_deleted = row.state.is_none();
        let reader = &mut Reader::new(&row.rest);
        read_rescued_version(reader)?;
        if reader.u8()? != ROW_FORMAT {
            return Err(Rejected::Malformed);
        }
        let written_by = reader.u64()?;
        session.read_lasting(reader)?;
        if row.game_version < cluster.game.version {
            session.note_version_of_tombstone(row.game_version);
        }
        // Epochs start again in a new cluster, so every login would look older than the last.
        if written_by != cluster.id {
            session.barred_before_unix_ms = session.bar();
            (session.last_login, session.dismissed) = (Stamp::default(), None);
        }
        Ok(session)
    }

    /// A copy with all that is replicated.
    pub fn duplicate(&self) -> Self {
        let mut bytes = Vec::new();
        self.write(&mut bytes);
        Session::read(&mut Reader::new(&bytes)).expect("it was just written")
    }

    pub fn write(&self, out: &mut Vec<u8>) {
        self.write_with(out, CommandLog::write);
    }

    /// [`Session::write`], but it leaves out a large log of commands.
    pub fn draft(&self, out: &mut Vec<u8>) -> Option<Hole> {
        let Some(log) = self.commands.as_ref().filter(|it| it.rough_bytes() > MOST_WRITTEN_BYTES)
        else {
            self.write(out);
            return None;
        };
        let mut at = 0;
        self.write_with(out, |out, _| at = out.len());
        Some(Hole { at, log: log.clone(), session_end: out.len() })
    }

    fn write_with(&self, out: &mut Vec<u8>, write_log: impl FnOnce(&mut Vec<u8>, &CommandLog)) {
        out.put_u64(self.id.0);
        out.put_varint(self.tick.0);
        out.put_varint(self.revision);
        if self.offers.all().is_empty() {
            out.put_u8(self.playing.into());
        } else {
            out.put_u8(u8::from(self.playing) | HAS_OFFERS);
            offers::write(out, self);
        }
        match self.earlier_version() {
            None => out.put_u8(self.is_deleted.into()),
            Some(version) => {
                out.put_u8(IS_UNMIGRATED);
                StateFormat { version, bytes: self.state_bytes().len() }.write(out);
            }
        }
        out.put_option(self.connection.as_ref(), Connection::write);
        self.write_lasting(out, write_log);
        out.put_blob(cast_slice(self.deferred()));
        out.put(&self.digest.0.to_le_bytes());
        out.put(self.state_bytes());
    }

    pub fn read(reader: &mut Reader) -> Result<Self, Rejected> {
        Self::read_from(reader, None)
    }

    /// `foreign` is the writer's format, if that was another version of the game. No other version
    /// could make its deferred steps.
    pub fn read_from(
        reader: &mut Reader,
        mut foreign: Option<StateFormat>,
    ) -> Result<Self, Rejected> {
        let mut session = Session::new(SessionId(reader.u64()?), G::State::zeroed());
        (session.tick, session.revision) = (Tick(reader.varint()?), reader.varint()?);
        let flags = reader.u8()?;
        session.playing = flags & !HAS_OFFERS != 0;
        if flags & HAS_OFFERS != 0 {
            offers::read(reader, &mut session)?;
        }
        if reader.rest().first() == Some(&IS_UNMIGRATED) {
            foreign = Some(reader.u8().and_then(|_| StateFormat::read(reader))?);
            session.is_deleted = foreign.is_some_and(|it| it.bytes == 0);
        } else {
            session.is_deleted = reader.bool()?;
        }
        session.connection = reader.option(Connection::read)?;
        session.read_lasting(reader)?;
        let inputs = reader.blob()?;
        let deferred = inputs.chunks_exact(size_of::<G::Input>());
        if deferred.len() > snapshot_every::<G>() || (foreign.is_some() && !inputs.is_empty()) {
            return Err(Rejected::Malformed);
        }
        deferred.for_each(|input| session.defer(&pod_read_unaligned(input)));
        session.digest = StateDigest(u32::from_le_bytes(reader.array()?));
        let state = reader.bytes(foreign.map_or(size_of::<G::State>(), |it| it.bytes))?;
        match foreign {
            None => session.state = pod_read_unaligned(state),
            Some(StateFormat { version, .. }) => {
                session.set_state(G::State::zeroed());
                session.unmigrated = (!session.is_deleted).then(|| Unmigrated::new(version, state));
                session.note_version_of_tombstone(version);
            }
        }
        Ok(session)
    }

    /// A restore can delete a player again and keep its pending commands, which a patch must migrate.
    fn note_version_of_tombstone(&mut self, version: u32) {
        if self.is_deleted && self.has_pending_commands {
            self.unmigrated = Some(Unmigrated::new(version, &[]));
        }
    }

    /// What a row holds beside its columns. A change here needs a new [`ROW_FORMAT`].
    fn write_lasting(&self, out: &mut Vec<u8>, write_log: impl FnOnce(&mut Vec<u8>, &CommandLog)) {
        out.put_varint(self.paid_until);
        out.put_varint(self.fillers);
        self.last_login.write(out);
        let flags = HAS_UNTOLD_LOSS * u64::from(self.has_untold_loss)
            + HAS_DISMISSED * u64::from(self.dismissed.is_some())
            + IS_NEWCOMER * u64::from(self.is_newcomer)
            + HAS_CONTINUES_FROM * u64::from(self.continues_from > Tick(0))
            + HAS_BAR * u64::from(self.barred_before_unix_ms > 0)
            + HAS_RELEASE_MARK * u64::from(self.allowed_by.0 > 0);
        out.put_varint(u64::from(self.last_login_era.0) | flags);
        if let Some((stamp, why)) = self.dismissed {
            stamp.write(out);
            out.put_u8(why as u8);
        }
        if self.continues_from > Tick(0) {
            out.put_varint(self.continues_from.0);
        }
        if self.barred_before_unix_ms > 0 {
            out.put_varint(self.barred_before_unix_ms);
        }
        if self.allowed_by.0 > 0 {
            out.put_varint(self.allowed_by.0);
        }
        out.put_varint(self.oldest_token_unix_ms);
        out.put_list(&self.marks, |out, mark| mark.write(self.tick, out));
        if self.oldest_import > Era(0) {
            out.put_u8(HAS_OLDEST_IMPORT);
            out.put_varint(self.oldest_import.0);
        }
        out.put_option(self.commands(), write_log);
    }

    fn read_lasting(&mut self, reader: &mut Reader) -> Result<(), Rejected> {
        self.paid_until = reader.varint()?;
        self.fillers = reader.varint()?;
        self.last_login = Stamp::read(reader)?;
        let era_and_flags: u64 = reader.varint()?;
        self.last_login_era = Era(era_and_flags as u32);
        self.has_untold_loss = era_and_flags & HAS_UNTOLD_LOSS != 0;
        self.is_newcomer = era_and_flags & IS_NEWCOMER != 0;
        if era_and_flags & HAS_DISMISSED != 0 {
            self.dismissed = Some((Stamp::read(reader)?, Dismissal::read(reader)?));
        }
        if era_and_flags & HAS_CONTINUES_FROM != 0 {
            self.continues_from = Tick(reader.varint()?);
        }
        if era_and_flags & HAS_BAR != 0 {
            self.barred_before_unix_ms = reader.varint()?;
        }
        if era_and_flags & HAS_RELEASE_MARK != 0 {
            self.allowed_by = ReleaseMark(reader.varint()?);
        }
        self.oldest_token_unix_ms = reader.varint()?;
        self.marks = reader.list(|reader| Mark::read(self.tick, reader))?;
        if reader.rest().first() == Some(&HAS_OLDEST_IMPORT) {
            self.oldest_import = Era(reader.u8().and_then(|_| reader.varint())?);
        }
        self.commands = reader.option(CommandLog::read)?.map(Arc::new);
        self.has_pending_commands = self.commands().is_some_and(|it| !it.pending.is_empty());
        Ok(())
    }
}

/// Notes in `row` the version that it had on the disk from which it was rescued.
pub(crate) fn note_rescued_version(row: &mut Row, (tick, revision): (Tick, u32)) {
    let mut head = vec![RESCUED_ROW_FORMAT];
    head.put_varint(tick.0);
    head.put_varint(revision);
    row.rest.splice(..0, head);
}

/// Reads that, if the rest of a row begins with it.
pub(crate) fn read_rescued_version(rest: &mut Reader) -> Result<Option<(Tick, u32)>, Rejected> {
    if rest.rest().first() != Some(&RESCUED_ROW_FORMAT) {
        return Ok(None);
    }
    rest.u8()?;
    Ok(Some((Tick(rest.varint()?), rest.varint()?)))
}
