# `stall-opens-walls`: a leader takes its own stall for the end of the view servers

Mended. A tester, a model, found it on the real programs of `ee824dc8`, and the lines below are that commit's.

## What the tester saw

- **Kind:** wrong answer. **It takes** one fault that stalls a shard for over 1.5 s and leaves it its leader: a blip between the servers, a freeze of all, or a stall of all disks with `saved = "disk"`.
- **Promise:** C1. `renew_offer` is new, and is meant for this: "a long failover would free all that it has banked of any fence".
- **Runs:** after a cut of 1.9 s, 11 to 20 of 20 honest players passed, in 3 of 3 runs. The control (1.1 s) had none, in 2 of 2. Cuts of 1.6 to 3 s showed it in 6 of 6 more. A failover that took 2.4 s did not, since a new leader sets `offered_at` anew.
- **Cause:** `crates/node/src/serve/input/offers.rs:30` drops offers during a stall before line 42 notes them, and none is sent for a shard that was not read. So `player.rs:82` counts the leader's own stall as the view servers' absence. The clients' queued inputs are stepped before the next offer comes, and outrun the last.
- **Elsewhere:** whatever makes `is_stalled` true for that long.
- **Cure to try:** as for [`shortage-opens-walls`](shortage-opens-walls.md). The least is to let `offered_at` stand still while the shard is stalled or the worker is frozen, as the sweep does for fillers.

## The fix

The owner logs a player's last offer again for as long as any view server asks it for frames, and not only within a second of an offer (`Env::has_view_servers`). Time for which the worker did not run does not count.
A player whom the view servers have barred would then be held by its last offer for ever. So the server gives it one with no fence.

The tester's script was right in three runs of three.

## Tests

`a_fence_holds_for_as_long_as_view_servers_ask_for_frames_and_no_longer` and `a_freeze_of_all_servers_is_not_taken_for_the_end_of_the_view_servers`, in `node/tests/behaviour/fences.rs`. The release of a barred player has none.

## Cost

While view servers ask for frames and deliver no offers, a solid player cannot leave its last fence, and meets the bodies of that offer. If they die in such a spell, that lasts for up to 2.5 s more.
