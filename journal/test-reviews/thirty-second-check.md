# A thirty-second check of the replaced tests

A reader, a model that wrote none of it, read each change of an existing test, a judge or a promise from `09baae23` to `f0de66c2`. It built and ran nothing, and read only some of the new tests.

## Tests and judges

| Change | Verdict |
| --- | --- |
| The checker takes commands that the lab did not issue | Laxer: a command that a server invents, with a key, passes. That held for every `load`. **Made strict,** except under `--backend`, `--beside-backend` and `--endless` |
| `two_servers_are_added…` takes even sessions in place of even shards | **Laxer.** An idle cluster with uneven shards passes if no server has over 14 of the 60 sessions |
| The simulator also notices a reset that wipes its own call's events, and then asks only for the last event | Laxer for such rules alone, and accepted, since the count would be false. `respawns.rs` checks them exactly |
| The checker replays footprints, `load` must see its faults strike, and W3 excuses no line that ends out of range | Stricter |
| The lab releases only poisoners, and at most 30 times | As strict. Any other quarantine still fails S12. The simulator releases everybody |
| Simulated workers learn that the coordinator is away, and are drained for good | As strict, and as servers do. Seeds with such faults run differently |
| `respawns.rs` announces its events, and four tests there and in `migrations.rs` must now pass | Stricter. Two stay as expected failures for rules that announce nothing |
| The flood of carried Joins has new ones in place of replays | As strict. Replays are now capped, and have their own tests |
| The stream that outlasts a crowd shows a secret | As strict for feeds. A stranger's is now closed by design, which a new test checks |
| `offline.rs` asks for `Visiting` | As strict. That is the old count |
| Rigs, mocks and `nextest.toml` follow the code | As strict. The client's rig lets the tick fall only after a wipe, which is new |
| `figures-go-back-in-time` is rewritten | It plants the same bug, and all patches apply. That their seeds still catch them was not checked |

## Deleted scripts

Each one's page names a test, or a page that does. These leave a gap:

| Script | Verdict |
| --- | --- |
| `loan-undoes-half-a-loss` | **Laxer.** It was wrong, but was not replaced. Only the earlier unit test is left |
| `kick-held-in-transit` | Its test gives both copies one key, as its page had proposed. A late copy with no key still kicks again, and the guide says so |
| `longer-path-is-overload`, `tally-hides-fillers`, `nonlocal-bind-mutes-server`, `relay-keeps-first-family`, `xdp-keeps-dead-link`, `client-loops-in-new-world` | **Not shown to be as strict.** Their author saw none of the scripts pass, and only the last one's test fail without its fix |

## Promises

`docs/concepts/promises.md` and `testing/promises/LIST.md` are unchanged.

## Afterwards

As the reader proposed, `two_servers_are_added…` takes even sessions only if a worker was over 25% busy, which is when balance goes by them. It had failed on crowded cores, with 12 sessions on every server.
The script of `loan-undoes-half-a-loss` is back, and thaws its server once the acceptance has been answered.

Another reader, a model, found the script as strict. It has not been run on a build without the fix. It found `two_servers_are_added…` unchanged when idle, and looser when busy, since one busy second lets even sessions excuse uneven shards.
A test of `/v1/near` now waits out that route's new 503, and at that reader's word no other status.

`an_empty_variable_or_flag_overrides_nothing` now expects refusals for `node.saved` and `world`, since an empty zone counts as none. Nobody else has read that change.
