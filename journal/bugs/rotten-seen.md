# `rotten-seen`: one flipped bit on one disk ends every server

Mended.

## How it showed

One of four servers crashed, and one bit flipped in its `coordinator-*.json`, so that a version read 3 instead of 1. Its restart objected to the coordinator. Every server exited, and none would start. Nothing was lost.

## Cause

The file had no digest, and any objection ended every server.

## Fix

The file has a digest, and a damaged one neither objects nor vouches. And an objection no longer ends anybody: it only keeps a coordinator from being [vouched for](../decisions/vouching.md#objections).

## Tests

`a_file_with_any_bit_flipped_neither_objects_nor_vouches`, in `serve/seen.rs`, and with real servers `going_back::a_damaged_file_neither_objects_nor_vouches`.

## Cost

A server whose file is damaged cannot vouch at the next start of the whole cluster, which then needs `surefoot resume`.
