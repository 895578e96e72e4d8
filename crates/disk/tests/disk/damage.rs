//! A damaged directory yields all that it held or, loudly, nothing. Never something in between.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use proptest::prelude::*;
use proptest::sample::Index;
use surefoot_disk::{Disk, Error, Options};
use surefoot_types::disk::{Batch, Op};
use surefoot_wire::ShardId;
use tempfile::TempDir;

use crate::crashes::play;
use crate::model::{Model, any_batches, batch};
use crate::rig::{Files, IDENTITY, Rig};

/// A checkpoint and a log of several segments that are all needed.
fn history(seed: u8) -> Vec<Batch> {
    let (shard, bytes) = (ShardId(0), 0..6000);
    let mut batches = vec![batch(vec![Op::Checkpoint { shard, bytes: bytes.clone() }], 6000, seed)];
    batches.extend(vec![batch(vec![Op::Append { shard, bytes }], 6000, seed); 12]);
    batches
}

fn files_after(dir: &TempDir, batches: &[Batch]) -> Files {
    let mut rig = Rig::open(dir.path());
    batches.chunks(1).for_each(|batch| rig.run(batch));
    rig.disk.close().unwrap();
    Files::read(dir.path())
}

#[track_caller]
fn assert_set_aside(files: &Files) {
    let dir = files.restore();
    let mut rig = Rig::open(dir.path());
    assert!(rig.disk.counters().has_set_aside);
    assert_eq!(rig.contents(), Model::default().contents());
    assert!(Files::read(&dir.path().join("set-aside/1")).0.keys().eq(files.0.keys()));

    let mut model = Model::default();
    play(&mut rig, &mut model, &history(9)[..2]);
    drop(rig);
    assert_eq!(Rig::open(dir.path()).contents(), model.contents());
}

#[test]
fn any_missing_emptied_or_overwritten_file_is_noticed() {
    let files = files_after(&TempDir::new().unwrap(), &history(1));
    assert!(files.segments().len() >= 3);
    for name in files.0.keys() {
        let mut changed = files.clone();
        changed.bytes(name).fill(0xa5);
        assert_set_aside(&changed);
        changed.bytes(name).clear();
        assert_set_aside(&changed);
        changed.0.remove(name);
        assert_set_aside(&changed);
    }
}

#[test]
fn a_flipped_bit_in_the_last_synced_frame_is_not_a_torn_tail() {
    let mut files = files_after(&TempDir::new().unwrap(), &history(1)[..1]);
    files.bytes(&files.segments()[0])[100] ^= 1;
    assert_set_aside(&files);
}

#[test]
fn a_last_frame_that_rots_after_a_loss_of_power_is_mended_from_its_copy() {
    let options = || Options { copies_last_frame: true, ..Options::default() };
    let (dir, mut model) = (TempDir::new().unwrap(), Model::default());
    let mut rig = Rig::open_with(dir.path(), options());
    let lagging_head = Files::read(dir.path()).0["head"].clone();
    play(&mut rig, &mut model, &history(1)[..2]);
    let mut files = Files::read(dir.path());
    *files.bytes("head") = lagging_head;
    // Each frame takes two blocks.
    for rotten in [8192..8193, 8300..8301, 8192..12288, 12288..16384, 16384..20480] {
        let (mut files, mut model) = (files.clone(), model.clone());
        files.bytes(&files.segments()[0])[rotten].iter_mut().for_each(|byte| *byte ^= 1);
        let dir = files.restore();
        let mut rig = Rig::open_with(dir.path(), options());
        assert_eq!(rig.contents(), model.contents());
        play(&mut rig, &mut model, &history(2)[1..3]);
        drop(rig);
        assert_eq!(Rig::open(dir.path()).contents(), model.contents());
    }
}

#[test]
fn a_head_from_a_later_time_or_another_directory_is_noticed() {
    let dir = TempDir::new().unwrap();
    let (old, new) = (files_after(&dir, &history(1)), files_after(&dir, &history(2)));
    let other = files_after(&TempDir::new().unwrap(), &history(1));
    for head in [new, other] {
        let mut mixed = old.clone();
        mixed.bytes("head").clone_from(&head.0["head"]);
        assert_set_aside(&mixed);
    }
}

#[test]
fn nothing_set_aside_is_overwritten_and_only_our_files_are_moved() {
    let dir = TempDir::new().unwrap();
    std::fs::write(dir.path().join("notes"), "an operator's").unwrap();
    let damaged = [("set-aside/1", 13), ("set-aside/2", 1)].map(|(kept_in, batches)| {
        let segments = files_after(&dir, &history(1)[..batches]).segments();
        std::fs::write(dir.path().join("head"), "junk").unwrap();
        drop(Rig::open(dir.path()));
        (kept_in, segments)
    });
    for (kept_in, segments) in damaged {
        assert_eq!(Files::read(&dir.path().join(kept_in)).segments(), segments);
    }
    assert!(dir.path().join("notes").exists());
}

#[test]
fn a_shard_that_is_set_aside_keeps_its_copy() {
    let dir = TempDir::new().unwrap();
    let mut rig = Rig::open(dir.path());
    let shard = ShardId(0);
    let set_aside =
        batch(vec![Op::SetAside { shard, bytes: 0..100 }, Op::Forget { shard }], 100, 7);
    rig.run(&history(1));
    rig.run(std::slice::from_ref(&set_aside));
    assert!(rig.disk.counters().has_set_aside);
    assert_eq!(Files::read(&dir.path().join("set-aside/1")).0["shard-0.copy"], set_aside.bytes);
    let crashed = Files::read(dir.path()).restore();
    assert_eq!(Rig::open(crashed.path()).contents(), Model::default().contents());
}

#[test]
fn someone_elses_directory_is_refused_and_untouched() {
    let dir = TempDir::new().unwrap();
    let files = files_after(&dir, &history(1));
    let error = Disk::open(dir.path(), "cluster b").err().unwrap();
    assert!(matches!(error, Error::Foreign { .. }) && error.to_string().contains(IDENTITY));
    assert!(Files::read(dir.path()) == files);
}

#[test]
fn a_directory_keeps_the_earlier_format_until_it_may_hold_the_present_one() {
    let (dir, are_allowed) = (TempDir::new().unwrap(), Arc::new(AtomicBool::new(false)));
    let open = || {
        let are_allowed = are_allowed.clone();
        let allows_new_formats = Arc::new(move || are_allowed.load(Relaxed));
        Rig::open_with(dir.path(), Options { allows_new_formats, ..Options::default() })
    };
    let identity = || std::fs::read_to_string(dir.path().join("identity")).unwrap();
    let batches = history(1);
    open().run(&batches);
    let mut rig = open();
    assert!(!rig.disk.had_present_format() && identity().contains("(surefoot disk format 7)"));
    are_allowed.store(true, Relaxed);
    rig.run(&batches);
    assert!(identity().contains("format 8"));
    drop(rig);
    are_allowed.store(false, Relaxed);
    assert!(open().disk.had_present_format());
}

#[test]
fn a_later_format_is_refused_and_untouched() {
    let dir = TempDir::new().unwrap();
    files_after(&dir, &history(1));
    let line = format!("{IDENTITY} (surefoot disk format 9)");
    let identity = format!("{line}\n{:08x}", crc32fast::hash(line.as_bytes()));
    std::fs::write(dir.path().join("identity"), identity).unwrap();
    let files = Files::read(dir.path());
    assert!(matches!(Disk::open(dir.path(), IDENTITY), Err(Error::OtherFormat { .. })));
    assert!(Files::read(dir.path()) == files);
}

#[test]
fn a_directory_in_use_is_refused() {
    let dir = TempDir::new().unwrap();
    let _first = Rig::open(dir.path());
    assert!(matches!(Disk::open(dir.path(), IDENTITY), Err(Error::InUse { .. })));
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(24))]

    /// Some bytes are padding, and changing those is no damage.
    #[test]
    fn changed_bytes_never_give_a_wrong_answer(
        batches in any_batches(20),
        killed in any::<bool>(),
        harms in prop::collection::vec((any::<[Index; 2]>(), 0..4u8, 1..=255u8), 12),
    ) {
        let (dir, mut model) = (TempDir::new().unwrap(), Model::default());
        let mut rig = Rig::open(dir.path());
        play(&mut rig, &mut model, &batches);
        let _still_open = killed.then_some(rig);
        let files = Files::read(dir.path());
        let names: Vec<_> = files.0.keys().map(String::as_str).collect();
        for ([file, at], kind, mask) in harms {
            let mut harmed = files.clone();
            let bytes = harmed.bytes(names[file.index(names.len())]);
            let used: Vec<_> = (0..bytes.len()).filter(|&at| bytes[at] != 0).collect();
            match kind {
                0 => bytes.truncate(*at.get(&used)),
                1 => bytes[*at.get(&used[..used.len().min(200)])] ^= mask,
                _ => bytes[*at.get(&used)] ^= mask,
            }
            let dir = harmed.restore();
            let rig = Rig::open(dir.path());
            let expected = if rig.disk.counters().has_set_aside { &Model::default() } else { &model };
            assert_eq!(rig.contents(), expected.contents());
        }
    }
}
