//! A backup's file: JSON lines with a header, every player, fact and unread event, and a checksum of all before it. The whole
//! may be compressed with Zstandard.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Lines, Seek, Write};
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use surefoot_game::Identity;
use surefoot_server::process::unix_ms;
use surefoot_service::file::Draft;
use surefoot_wire::ShardId;

use super::say;
use crate::api::{ClusterStatus, Fact, Player, UnreadEvents};

/// A chunk ends at the first of these limits.
const CHUNK_LINES: usize = 1_024;
const CHUNK_BYTES: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Line {
    SurefootBackup { world: World, taken_unix_ms: u64 },
    Player(Box<Player>),
    Fact(Fact),
    Events { shard: ShardId, unread: UnreadEvents },
    End { blake3: String },
}

/// What a state's bytes mean.
#[derive(Serialize, Deserialize)]
pub struct World {
    game: String,
    pub version: u32,
    seed: u64,
    /// The first backups had none.
    pub identity: Option<Identity>,
    /// The builds that have made all of its states: none if the game was patched. Earlier releases do not say.
    made_by: Option<BTreeSet<String>>,
}

impl From<&ClusterStatus> for World {
    fn from(status: &ClusterStatus) -> World {
        let (game, identity) = (status.game.clone(), Some(status.identity));
        let made_by = status.builds.values().filter(|_| status.patches == 0).cloned().collect();
        let (version, seed) = (status.game_version, status.world_seed);
        World { game, version, seed, identity, made_by: Some(made_by) }
    }
}

impl World {
    /// Whether the running cluster's own rules have made every state, so that none needs validating.
    /// The identity alone does not tell: a build can change `validate`, and leave that as it was.
    pub fn is_made_by(&self, status: &ClusterStatus) -> bool {
        let has_run = |builds: &BTreeSet<_>| status.builds.values().any(|it| builds.contains(it));
        status.patches == 0
            && self.identity == Some(status.identity)
            && self.made_by.as_ref().is_none_or(has_run)
    }

    /// Checks that states of these sizes, from this world, mean the same in the running cluster, or
    /// can be migrated there. If a patch could have led from this world to the cluster's,
    /// `is_ours` says whether one has.
    pub fn check(
        &self,
        state_sizes: &BTreeSet<usize>,
        status: &ClusterStatus,
        is_ours: impl FnOnce(&Identity) -> Result<bool>,
    ) -> Result<()> {
        let ours = (&self.game, self.version, self.seed);
        let theirs = (&status.game, status.game_version, status.world_seed);
        let is_earlier = (ours.0, ours.2) == (theirs.0, theirs.2) && ours.1 < theirs.1;
        ensure!(
            is_earlier || ours == theirs,
            "its game, version and seed are {ours:?}, not {theirs:?}"
        );
        if let Some(identity) = self.identity {
            let Err(mismatch) = identity.check(&status.identity) else { return Ok(()) };
            // A patch need not raise the version to change a level or a rule.
            let saved = |it: Identity| (it.layout.state, it.layout.command);
            ensure!(is_earlier || saved(identity) == saved(status.identity), mismatch);
            ensure!(
                is_ours(&identity)?,
                "{mismatch}. The cluster has no record of that world. If you are sure that this \
                 is the right file, add --earlier-world"
            );
            return Ok(());
        } else if is_earlier {
            return Ok(());
        }
        let wanted = status.state_bytes;
        if let Some(size) = state_sizes.iter().find(|size| **size != wanted) {
            bail!("the layout differs: it has a state of {size} bytes, not {wanted}");
        }
        say("This backup is too old to name its rules and world file, so those are not checked.")
    }
}

/// Takes players from many threads. The file appears only once it is whole.
pub struct Writer {
    is_compressed: bool,
    output: Mutex<(Draft, blake3::Hasher)>,
}

impl Writer {
    pub fn create(file: &Path, world: World) -> Result<Writer> {
        let draft = Draft::of(file).with_context(|| format!("cannot write {}", file.display()))?;
        let is_compressed = file.extension().is_some_and(|it| it.eq_ignore_ascii_case("zst"));
        let writer = Writer { is_compressed, output: Mutex::new((draft, blake3::Hasher::new())) };
        writer.write_lines([Line::SurefootBackup { world, taken_unix_ms: unix_ms() }])?;
        Ok(writer)
    }

    pub fn write(&self, players: Vec<Player>) -> Result<()> {
        self.write_lines(players.into_iter().map(|player| Line::Player(player.into())))
    }

    pub fn write_facts(&self, facts: Vec<Fact>) -> Result<()> {
        self.write_lines(facts.into_iter().map(Line::Fact))
    }

    pub fn write_events(&self, shard: ShardId, unread: UnreadEvents) -> Result<()> {
        self.write_lines([Line::Events { shard, unread }])
    }

    pub fn finish(mut self) -> Result<()> {
        let blake3 = self.output.get_mut().1.finalize().to_string();
        self.write_lines([Line::End { blake3 }])?;
        Ok(self.output.into_inner().0.replace()?)
    }

    /// Each call makes a frame of its own, so that threads compress side by side.
    fn write_lines(&self, lines: impl IntoIterator<Item = Line>) -> Result<()> {
        let mut text = Vec::new();
        for line in lines {
            serde_json::to_writer(&mut text, &line)?;
            text.push(b'\n');
        }
        let frame = self.is_compressed.then(|| zstd::bulk::compress(&text, 0)).transpose()?;
        let (draft, hasher) = &mut *self.output.lock();
        hasher.update(&text);
        Ok(draft.write_all(frame.as_ref().unwrap_or(&text))?)
    }
}

/// A file that is checked whole, and then read again to be restored. It is opened once, so that a
/// backup which takes its name meanwhile is not restored unchecked.
pub struct Backup {
    file: File,
    /// Of all that precedes the end of each chunk, as it was first read. The file may be overwritten in place.
    digests: Mutex<Vec<blake3::Hash>>,
}

/// Gives the players' lines in chunks, for many threads to parse. Only when it has ended without
/// an error is the file known to be intact. After that, another gives no chunk that differs.
pub struct Reader<'a> {
    backup: &'a Backup,
    chunks_taken: usize,
    lines: Lines<Box<dyn BufRead + Send + 'a>>,
    /// The line that has been read ahead, since the last one is no player. `None` after the end.
    next_line: Option<String>,
    lines_taken: usize,
    /// BLAKE3 is several times slower on single lines.
    hasher: BufWriter<blake3::Hasher>,
}

/// Lines with their numbers.
pub struct Chunk(Vec<(usize, String)>);

/// What a chunk holds.
#[derive(Default)]
pub struct Contents {
    pub players: Vec<Player>,
    pub facts: Vec<Fact>,
    pub events: Vec<(ShardId, UnreadEvents)>,
}

impl Backup {
    pub fn open(path: &Path) -> Result<Backup> {
        Ok(Backup { file: File::open(path)?, digests: Mutex::default() })
    }
}

impl Reader<'_> {
    /// Reads `backup` from its start, as far as its header.
    pub fn open(backup: &Backup) -> Result<(World, Reader<'_>)> {
        let mut file = &backup.file;
        file.rewind().context("it is read twice, so it cannot be a pipe")?;
        let mut bytes = BufReader::with_capacity(CHUNK_BYTES, file);
        let magic = zstd::zstd_safe::MAGICNUMBER.to_le_bytes();
        let text: Box<dyn BufRead + Send> = match bytes.fill_buf()?.starts_with(&magic) {
            true => {
                Box::new(BufReader::with_capacity(CHUNK_BYTES, zstd::Decoder::with_buffer(bytes)?))
            }
            false => Box::new(bytes),
        };
        let mut lines = text.lines();
        let next_line = Some(lines.next().context("it is empty")?.with_context(|| damaged(1))?);
        let hasher = BufWriter::with_capacity(256 << 10, blake3::Hasher::new());
        let mut reader =
            Reader { backup, chunks_taken: 0, lines, next_line, lines_taken: 0, hasher };
        match reader.take_line()?.map(|text| parse(1, &text)).transpose()? {
            Some(Line::SurefootBackup { world, .. }) => Ok((world, reader)),
            _ => bail!("it has no header"),
        }
    }

    /// The next line, unless that is the last, which is checked instead.
    fn take_line(&mut self) -> Result<Option<String>> {
        let Some(text) = self.next_line.take() else { return Ok(None) };
        self.lines_taken += 1;
        let following = self.lines.find(|it| !it.as_ref().is_ok_and(String::is_empty)).transpose();
        self.next_line = following.context("it is damaged or cut short")?;
        if self.next_line.is_some() {
            writeln!(self.hasher, "{text}")?;
            return Ok(Some(text));
        }
        let Line::End { blake3 } = parse(self.lines_taken, &text)? else {
            bail!("it is cut short")
        };
        self.hasher.flush()?;
        ensure!(blake3 == self.hasher.get_ref().finalize().to_string(), "its checksum is wrong");
        Ok(None)
    }

    fn take_chunk(&mut self) -> Result<Option<Chunk>> {
        let (mut lines, mut bytes) = (Vec::new(), 0);
        while lines.len() < CHUNK_LINES
            && bytes < CHUNK_BYTES
            && let Some(text) = self.take_line()?
        {
            bytes += text.len();
            lines.push((self.lines_taken, text));
        }
        self.check_unchanged()?;
        Ok((!lines.is_empty()).then_some(Chunk(lines)))
    }

    fn check_unchanged(&mut self) -> Result<()> {
        self.hasher.flush()?;
        let (digest, mut digests) = (self.hasher.get_ref().finalize(), self.backup.digests.lock());
        match digests.get(self.chunks_taken) {
            Some(first) => ensure!(*first == digest, "it has been changed since it was checked"),
            None => digests.push(digest),
        }
        self.chunks_taken += 1;
        Ok(())
    }
}

impl Iterator for Reader<'_> {
    type Item = Result<Chunk>;

    fn next(&mut self) -> Option<Result<Chunk>> {
        // Nothing that follows an error can be checked.
        self.next_line.as_ref()?;
        self.take_chunk().inspect_err(|_| self.next_line = None).transpose()
    }
}

impl Chunk {
    pub fn parse(self) -> Result<Contents> {
        let mut all = Contents::default();
        for (number, text) in self.0 {
            match parse(number, &text)? {
                Line::Player(player) => all.players.push(*player),
                Line::Fact(fact) => all.facts.push(fact),
                Line::Events { shard, unread } => all.events.push((shard, unread)),
                _ => bail!("line {number} is no player, but more lines follow it"),
            }
        }
        Ok(all)
    }
}

fn parse(number: usize, text: &str) -> Result<Line> {
    serde_json::from_str(text).with_context(|| damaged(number))
}

fn damaged(line: usize) -> String {
    format!("line {line} is damaged, or this is no backup")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn file_of(count: usize, mark: &str) -> String {
        let world = r#"{"game":"g","version":1,"seed":0}"#;
        let header = format!(r#"{{"surefoot_backup":{{"world":{world},"taken_unix_ms":0}}}}"#);
        let line =
            |number| if number < CHUNK_LINES { "same\n".into() } else { format!("{mark}\n") };
        let text = format!("{header}\n{}", String::from_iter((0..count).map(line)));
        let end = Line::End { blake3: blake3::hash(text.as_bytes()).to_string() };
        text + &serde_json::to_string(&end).unwrap()
    }

    #[test]
    fn a_backup_that_is_overwritten_after_its_check_gives_no_line_that_was_not_checked() {
        let path = tempfile::NamedTempFile::new().unwrap();
        let checked = file_of(2 * CHUNK_LINES, "old");
        for (count, mark) in [(2, "new"), (1, "old"), (3, "old")] {
            std::fs::write(&path, &checked).unwrap();
            let backup = Backup::open(path.path()).unwrap();
            let read = || Vec::from_iter(Reader::open(&backup).unwrap().1);
            assert!(read().iter().chain(&read()).all(Result::is_ok));

            std::fs::write(&path, file_of(count * CHUNK_LINES, mark)).unwrap();
            let chunks = read();
            let lines = Vec::from_iter(chunks.iter().flatten().flat_map(|it| &it.0));
            assert!(lines.len() <= 2 * CHUNK_LINES && lines.iter().all(|it| it.1 != "new"));
            assert!(chunks.last().unwrap().is_err(), "{count} chunks");
        }
    }
}
