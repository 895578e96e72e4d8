# Tests that changed with the packed backlog

| Test | Change | Why |
| --- | --- | --- |
| `gathering_leaves_a_large_shard_as_applying_each_entry_would` | Replaced by `a_follower_can_take_over_at_any_moment_whichever_builds_wrote_its_log` | Gathering is gone. The old test compared two ways of following. The new one compares a follower's snapshot, after its replay, with that of a leader that made every step |
| `it_is_the_table_as_it_was_at_the_start_whatever_changes_meanwhile` | Defers its step by an entry and `catch_up` | `step_later` is gone. It asserts the same |
| `each_slot_gets_its_inputs_back_in_order` | Reads slots, digests and differences by the new calls | It asserts the same |
| `a_state_comes_back_and_a_cut_one_is_refused` | Has `unpack_state` refuse the cut state | `is_whole_state` is gone |
| `runs_come_back_at_every_width_and_length` | Also compares the portable code with that for BMI2 | Stricter |

Three planted bugs were fitted to the new code: `unsaved-filler`, which now waits for the start of the log and not for the commit point, `store-08-lifted-in-memory` and `seal-without-the-last-entries`.
They apply. Their seeds have not been run again.

## Since

- `a_recovered_replica_never_sends_log_that_has_lost_its_digests` first stopped its servers in order. Their last checkpoints left no log to recover, so it passed with the fault planted. It now writes only their seals, and asserts the same.
- `each_slot_gets_its_inputs_back_in_order` asserts the same, but finds each digest by `digest`, since `with_digests` is gone.
