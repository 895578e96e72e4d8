# Splitting the node by job, and one meaning for each word

## The problem

Four files stood at the limit of 600 lines, so each new line there cost a squeeze elsewhere. `Players` had 25 fields and `LocalSession` 29, all open to some twenty files of functions.
A redesign of an input's path would have touched the same structs as every feature.

## What was done

| Was | Is |
| --- | --- |
| `LocalSession` | `HotSession` (all that an ordinary input touches), `ClientPath` and `StoredSession`, each with private fields |
| `Players` | `StoreSync`, `Sweep` and `VoidCookies`, each with private fields, beside `Reads` and `PendingReplies`. `Players` and `LocalSession` only hold these parts, and a few counts |
| `link/links.rs` | The datagram's layout, the failure detector, one peer's link, the survey of all links, and what is left |
| `shard.rs` | Roles and messages stay. Stopping, crash reports, status and requests have a file each |
| `worker.rs` | A file for each source of events, and one for the end of a pass |
| The client's `client.rs` | Logging in, replies, and the lab's hooks |

The files below `shard.rs`, `worker.rs` and `client.rs` are still `impl` blocks of one type. One `Event` enum for the worker was not built: it would have changed every caller, and removed no logic.
The shard's status stays a set of methods, since one summary would count unsaved players each time that anything is asked.

| Word | Now means only | The other uses became |
| --- | --- | --- |
| seal | a disk's or a file's last record | encrypt; rotate, for the embedded coordinator's log, whose line is still written as `seal` |
| proof | a recovery quorum's answer | path response; `is_detected`, for a policer |
| witness | the second checker | vouchers, accusers, former peers |
| stale | packets that are dropped unread | `is_from_earlier_era`, `DOWN_AFTER`, `is_prediction_suspended`. The metric's cause `stale_epoch` and a view's `staleness_ms` stay, since users read them |
| `Version` | a placement's | `ReportNumber` |
| `Absence`, `absentees`, `Canvass`, `Swelling`, `Debt`, `Seen`, `is_led_in_vain` | | `LeaseCheck`, `awaiting_lease`, `LeaseRenewal`, `CopyInducedLoss`, `Responder`, `VersionsFile`, `is_stuck` |

Floors and heard writes went with [the one rule](one-rule.md). Older pages of this journal keep the old words.

## How we know that nothing changed

The simulator's fingerprint hashes all that a run sends. It was equal before and after for seeds 7000 to 7039 (the links), and for 7000 to 7059 (the shard and the worker, and then the structs).
The client's split moved whole functions, and the renames changed no logic. Those two were not compared by fingerprint. Five planted bugs were rewritten for their new lines.
