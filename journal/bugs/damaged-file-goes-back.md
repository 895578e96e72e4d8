# `surefoot store` dropped its last commit if that was damaged

Mended. The store commits in two phases, and so refuses a file whose last commit is damaged.

## How it showed

A tester, a model, stopped the store, and flipped one bit in the row that it had written last. It started and served without that confirmed commit, and the servers called it `behind`.

## Cause

With a commit in one phase, redb cannot tell damage from a torn write, and goes back to the commit before. The store's start then committed over the damaged one.

## Fix

`File::change` sets redb's two-phase commit, for players and facts alike. A file that an earlier release wrote last can still go back once.

## Test

`damage_to_the_last_commit_is_refused_like_any_other`, in `crates/store/tests/stores/embedded.rs`.

## Cost

Each commit of `surefoot store` syncs twice. Writes that wait together still share one commit.
