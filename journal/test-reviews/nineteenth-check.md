# A nineteenth check of the replaced tests

A reader who wrote none of them read the changes that came with [`salvaged-rows`](../bugs/salvaged-rows.md) and [`salvaged-receipts`](../bugs/salvaged-receipts.md). One was looser than what it replaced, and has been made strict again.

| Change | Was the old test wrong? | Is it as strict as before? |
| --- | --- | --- |
| Two tests of salvaged copies became `a_salvaged_copy_must_have_its_command_and_give_it_the_first_tick_of_the_new_era` (`2ca06b6`) | In part. They let a false receipt of the old era pass, which A7 forbids | **No.** See below |
| A second receipt for one era is false even if a later era lists it (`2ca06b6`) | Yes, for the same reason | Stricter: its one passing case must now fail. It no longer asserts a doubt, since the verdict comes at once |
| `Rig::player` is split from `read_back_with` (`2ca06b6`) | No | Yes. It builds the same answer |
| The model of commands calls `move_salvaged` (`4480f8d`) | No, it follows `Session::lift` | Yes, no assertion has changed. It judges outcomes, and not the tick that a repeat is given |
| `store-03-no-row-version` is planted in `Row::supersedes`, and it and `store-08-lifted-in-memory` have a new seed (`4480f8d`) | The old plant is now covered by the leader's own comparison | Yes for the rule. **The simulator no longer shows that the store's comparison is needed by itself** |

## The salvaged copy

The old checker passed a copy that had a command where clients saw none only if it could rebuild that copy from inputs that were sent. The new one failed a copy only if it was a known state without the command.
So it passed three forgeries that the old tests caught: a copy without the command that went on with fillers of its own, one with a changed position, and one with a payload that nobody sent.

The reason given was that a moved receipt does not say where the command was. But a read does, under `earlier`. The checker now holds that place against the history, and rebuilds the copy if clients saw the tick without the command.
That excuses no receipt: it is one more condition. Both old tests are back, with all their cases, and differ only in that the receipt has moved.

A copy is not rebuilt if its player is never read, or the read omits the place. Then only the newer rule applies.
