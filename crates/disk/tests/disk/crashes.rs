//! Whatever the moment of a crash, the disk holds a prefix that includes all that was synced.

use std::io::Write;
use std::slice::from_ref;

use proptest::prelude::*;
use proptest::sample::Index;
use surefoot_disk::Options;
use surefoot_disk::segment::{BLOCK_BYTES, FrameNumber, FrameWriter, Stamp, parse};
use surefoot_types::disk::{Batch, Op};
use surefoot_wire::ShardId;
use tempfile::TempDir;

use crate::model::{Model, any_batches, batch};
use crate::rig::{Files, Rig};

/// Gives each batch a frame of its own, so that there are many segments.
pub fn play(rig: &mut Rig, model: &mut Model, batches: &[Batch]) {
    for batch in batches {
        rig.run(from_ref(batch));
        model.apply(batch);
    }
}

/// The files after a loss of power during one frame's write: of the bytes that it changed, only
/// those that `landed` picks are new.
fn tear(before: &Files, after: &Files, landed: impl Fn(usize, usize) -> bool) -> Files {
    let name = after.segments().pop().unwrap();
    let renamed = before.segments().into_iter().rfind(|old| !after.0.contains_key(old));
    let old = before.0.get(&name).or(renamed.map(|old| &before.0[&old]));
    let (mut bytes, new) = (old.cloned().unwrap_or_default(), &after.0[&name]);
    let changed: Vec<_> = (0..new.len()).filter(|&at| bytes.get(at) != Some(&new[at])).collect();
    for (rank, &at) in changed.iter().enumerate() {
        if landed(rank, changed.len()) {
            bytes.resize(bytes.len().max(at + 1), 0);
            bytes[at] = new[at];
        }
    }
    let mut torn = after.clone();
    *torn.bytes(&name) = bytes;
    // The head is as it was just before the write: any segments let go, the frame not yet counted.
    let head = torn.bytes("head");
    head[16..24].copy_from_slice(&before.0["head"][16..24]);
    let crc = crc32fast::hash(&head[..24]);
    head[24..].copy_from_slice(&crc.to_le_bytes());
    torn
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(48))]

    #[test]
    fn queued_batches_take_effect_in_order_across_restarts(
        lives in prop::collection::vec(any_batches(30), 1..4),
    ) {
        let (dir, mut model) = (TempDir::new().unwrap(), Model::default());
        for batches in lives {
            let mut rig = Rig::open(dir.path());
            assert_eq!(rig.contents(), model.contents());
            let (awaited, left_to_close) = batches.split_at(batches.len() / 2);
            awaited.iter().for_each(|batch| model.apply(batch));
            rig.run(awaited);
            for batch in left_to_close {
                model.apply(batch);
                rig.submit(batch);
            }
            rig.disk.close().unwrap();
        }
        assert_eq!(Rig::open(dir.path()).contents(), model.contents());
    }

    #[test]
    fn a_torn_frame_is_cut_off(
        committed in any_batches(40),
        lives in prop::collection::vec(
            (any_batches(8), any_batches(2), any::<Index>(), any::<bool>()), 1..4),
    ) {
        let (mut dir, mut model) = (TempDir::new().unwrap(), Model::default());
        play(&mut Rig::open(dir.path()), &mut model, &committed);
        for (synced, mut last, cut, front_landed) in lives {
            let mut rig = Rig::open(dir.path());
            play(&mut rig, &mut model, &synced);
            let (before, mut with_last) = (Files::read(dir.path()), model.clone());
            last[0].ops.push(Op::Append { shard: ShardId(0), bytes: 0..5000 });
            play(&mut rig, &mut with_last, &last);
            let landed = |rank, changed| (rank < cut.index(changed + 1)) == front_landed;
            let torn = tear(&before, &Files::read(dir.path()), landed);
            drop(rig);

            dir = torn.restore();
            let rig = Rig::open(dir.path());
            assert!(!rig.disk.counters().has_set_aside);
            let contents = rig.contents();
            if contents != model.contents() {
                assert_eq!(contents, with_last.contents());
                model = with_last;
            }
        }
    }

    #[test]
    fn a_frame_that_is_torn_with_its_copy_is_whole_or_cut_off(
        synced in any_batches(20),
        mut last in any_batches(2),
        cut in any::<Index>(),
        front_landed in any::<bool>(),
    ) {
        let options = Options { segment_bytes: 32 << 10, copies_last_frame: true, ..<_>::default() };
        let (dir, mut model) = (TempDir::new().unwrap(), Model::default());
        let mut rig = Rig::open_with(dir.path(), options);
        play(&mut rig, &mut model, &synced);
        let (before, mut with_last) = (Files::read(dir.path()), model.clone());
        last[0].ops.push(Op::Append { shard: ShardId(0), bytes: 0..5000 });
        play(&mut rig, &mut with_last, &last);
        let landed = |rank, changed| (rank < cut.index(changed + 1)) == front_landed;
        let dir = tear(&before, &Files::read(dir.path()), landed).restore();
        let rig = Rig::open(dir.path());
        assert!(!rig.disk.counters().has_set_aside);
        assert!([model.contents(), with_last.contents()].contains(&rig.contents()));
    }

    #[test]
    fn the_parser_survives_any_change(
        batches in any_batches(6),
        changes in prop::collection::vec(any::<(Index, u8)>(), 0..4),
        cut in any::<Index>(),
    ) {
        let mut bytes = segment(1, &batches);
        let whole = parse(&bytes, Stamp(7), FrameNumber(1)).unwrap();
        assert_eq!(whole.frames.len(), batches.len());
        changes.iter().for_each(|(at, byte)| *at.get_mut(&mut bytes) = *byte);
        bytes.truncate(cut.index(bytes.len() + 1));
        if let Ok(parsed) = parse(&bytes, Stamp(7), FrameNumber(1)) {
            assert!(whole.frames.starts_with(&parsed.frames));
        }
    }
}

fn segment(first: u64, batches: &[Batch]) -> Vec<u8> {
    let (mut writer, mut bytes) = (FrameWriter::new(1), Vec::new());
    for (number, batch) in (first..).zip(batches.chunks(1)) {
        writer.write((Stamp(7), FrameNumber(number)), batch, |it| bytes.write_all(it)).unwrap();
    }
    bytes
}

#[test]
fn leftover_frames_in_a_reused_file_are_not_replayed() {
    let small = vec![batch(vec![Op::Forget { shard: ShardId(0) }], 0, 0); 4];
    let mut bytes = segment(1, &small);
    assert_eq!(parse(&bytes, Stamp(7), FrameNumber(5)).unwrap().frames.len(), 0);
    bytes[..BLOCK_BYTES].copy_from_slice(&segment(5, &small[..1]));
    assert_eq!(parse(&bytes, Stamp(7), FrameNumber(5)).unwrap().frames.len(), 1);
    assert_eq!(parse(&bytes, Stamp(8), FrameNumber(5)).unwrap().frames.len(), 0);
}

#[test]
fn a_bad_frame_before_a_good_one_is_not_a_torn_tail() {
    let mut bytes = segment(1, &vec![batch(vec![Op::Forget { shard: ShardId(0) }], 0, 0); 3]);
    bytes[BLOCK_BYTES + 33] ^= 1;
    assert_eq!(parse(&bytes, Stamp(7), FrameNumber(1)).unwrap_err().offset, BLOCK_BYTES);
}
