# Why the checkers missed ten bugs

At `087c4b6` Surefoot had four checkers and seven fuzz targets, and they had found nothing for a long time. Then someone used it as a
newcomer and as an attacker would, with a client written from the protocol's page alone, and found ten wrong answers and losses.
This entry says why, and records a check of the cures by someone who wrote none of them.

## What each checker could not see

- **The model** states the rules of takeover for one shard's log. It has no time, commands, offline players or accepted losses, and
  [says so](../decisions/model-check.md#what-it-does-not-say). All ten lie outside it.
- **The simulator and the lab** have different faults, but share one set of simulated players and one checker. So they share every blind spot of those two.
- **The witness** has its own players and its own judge, but it was written from the same list of promises. It guards against a promise
  that was misread, and not against one that is missing. It also uses the reference client, so it sends little that this client would not.
- **The fuzzers** ask that no bytes cause a panic or harm a bystander. A player who helps only itself passes, and so does a server that discards
  what it cannot parse. Their game is a toy that never fails.

| Bug | What no run did | What no checker would have objected to |
| --- | --- | --- |
| A changed layout deleted players | Start a second build on the first one's disks | Discarding an unreadable copy, which was the intended answer to damage |
| Servers with different worlds joined | Give two servers different data; every test world came from the seed | (The replay would have caught it) |
| `accept-loss` lost and forked players | Accept a loss while a server with newer copies was absent, with players offline | Any missing player and any read in a new era, once a loss had been accepted |
| A restore dropped a confirmed command | Restore while a command was pending, and then repeat it | Any promise made before a new era |
| A player hovered | Log in again and again, and send no input | Too little time. S7 bounds only too much |
| A client kept commands out | Confirm nothing while commands came; send an offline player seven | A refused command, which was retried and never judged |
| One input killed every server | Run rules that can fail; the `Game` trait forbade them | (A dead server would have failed the trial) |
| A token from the future barred its player | Date a token by a clock that was ahead | The refusal of an older token, which was the rule |
| A long silence cost inputs | Stay silent beyond the 5 s timeout, in the simulator | Inputs that a client did not make while it logged in. The lab counts them, and still prints PASSED |
| A stall was silent | Look at a stalled cluster as a monitor does | Exit code 0. The test of stalls *required* `status` to succeed |

## What they have in common

1. **We varied the machines and trusted the people.** Networks, disks and processes failed in every order. The studio always shipped one correct
   build, the backend had the right time, and the operator accepted a loss only when that was tidy. More seeds explore the same assumptions.
2. **The promises said what must not be in a state, and little of what must happen.** A server that stops a clock, refuses a command or deletes a
   player shows no wrong state. Four checkers of one list are independent in their code, but not in their questions.
3. **The checker looked away where the system was weakest.** A new era was hard to judge, so it was excused, and the excuse never ended.
4. **The cheats were the ones that we had already thought of.** The hover needed three rules that were each sound alone.

## What has changed

There are three new promises: nothing is thrown away (S10), no stopped time (S11), and one player costs one player (S12). An accepted loss excuses
each player once. The checker judges the API's reads, and a state of an honest player that it cannot replay fails the run. The simulator draws
losses with absent servers, restores, long silences, hoverers, clients that confirm nothing, future tokens and panics. Mixed builds, loops, crashes
and the signs of a stall need real processes, so they have ordinary tests. The model, the fuzz targets and the witness's questions are as they were.

## The ten, tried again

The outside client was ported to the new formats, and run against `087c4b6` and `3e2eb6a`, once each unless said, on a busy machine.
Each test below passes at `3e2eb6a`. "Copied" means that it was copied into `087c4b6` and failed there. "Planted" means that the old behaviour was
put back into `3e2eb6a`, and it failed there.

| Bug | From outside, before | From outside, after | Test |
| --- | --- | --- | --- |
| Layout | 9 players of 24 were left | The server exits and names the sizes; 24 of 24 | `a_server_with_another_layout_rules_or_world_is_refused…` and `a_copy_that_cannot_be_read_is_set_aside…`, planted |
| World | The odd server joined, and took 6 shards | It exits, whether the level comes through `new` or `load`. A client is refused with reason 33 | The first of those, and `only_a_client_with_the_clusters_world_file_gets_in`, planted |
| Accepted loss, five runs | 12 to 16 players of 24 were left. In four runs, 4 to 16 had two states for a tick | 24 of 24, and none with two states | `a_loss_keeps_the_best_running_copy…`, planted for each of its two causes |
| Restore | Confirmed twice, never applied | Applied once, in the new era | `a_restore_keeps_the_pending_command…`, planted |
| Hover | No tick in 21.6 s | 2,130 fillers; the teleport is applied | `logging_in_again_and_again_after_a_rest_stops_no_time` and the three after it, copied |
| Commands | The fourth online and the seventh offline got 503 | All are taken | `confirming_nothing_keeps_no_command_out…`, copied; `an_offline_player_takes_commands…`, planted |
| Poison | A panic killed all six servers. A loop silenced 12 bystanders of 12 | No server dies of the panic, and one of the loop. Every bystander plays on; the player is told, listed and released | `a_panic_costs_no_server` and `a_loop_costs_one_server`, planted |
| Future token | It logs in, and the honest token is refused | It is refused, and the honest one plays | `a_token_from_the_future_is_refused_and_bars_nobody`, planted |
| Silence | Nobody was told; 126 to 467 ms to a state. The lab's 40 players missed 1,996 inputs | 8 of 8 were told; 5 to 16 ms. They missed 4 | `a_client_back_from_a_long_silence…`, copied |
| Stall | `/readyz` 200, exit code 0, no log | 503, exit code 3, every log, and the remedy | `a_stall_shows_in_the_log…`, planted |

The outside client's own checker then judged 12 players among 100 bots, through 13 kills, freezes, deaths of a successor and old disks, and
through 7 crashes of every server with replies saved on disk. It found no violation in 99,176 states.

## Are the changed tests as strict?

Four were not, and have been made so. One more is lighter.

| Change | As strict? | Why |
| --- | --- | --- |
| The simulator's reads go through the checker | **No; mended** | The checker knows only the crowd's players, and only while they play. Two states for one tick of a player who is never online, the very bug above, would have passed. The direct comparison of reads is back, beside the checker. |
| Missing and doubled commands are S10 | The name, yes. **A new excuse, no; mended** | After any accepted loss, no late receipt of any player was checked again. Now only a command that was issued before a loss is excused. |
| The store's random tests gained lineages | **No; mended** | Half of the offline players went to a second lineage, and only the first was compared after a crash. Now both are. |
| The simulator draws more kinds of players | **No; mended** | Two tests each pin one seed that once failed. New draws gave those seeds other runs: with their bugs put back, both failed at `087c4b6` and passed at `3e2eb6a`. Seeds 5508 and 5113 fail with those bugs, and replace 748 and 7472. Any change to the draws will disarm them again. |
| The crowd leaves at most four commands unanswered for a player | **The same verdicts, but a lighter load** | A fifth used to go out during an outage, and now waits. Bursts of twelve are new. The limit cannot simply go: without it, 147 seeds of 1,000 fail, as one would expect of a checker that has neither a mark nor a receipt. We did not trace them, so many commands in flight across a failover are untested. |
| The test of stalls expects `status` to fail | Yes | Success was the bug. It had stopped looking for the list of stalled shards; it now wants that list and exit code 3. |
| `every_quarantine_is_kept…` | Yes, and stricter | It makes the same damage, and finds the first quarantine whole after the second. The old test described the deletion. |
| The witness places an unlisted command by its receipt | Yes, as far as a reply can tell | It does so only behind a full list of marks, and the replay must still give the state. A command that leaves no trace, such as the first of two teleports before one step, is then taken on the receipt's word. |
| `doctor::forge` for S11 | It is new, and replaces nothing | It forges a login every half second. See the first gap below. |

No existing scenario file or limit was changed.

## What is still not seen

This is the list as it stood. [A later entry](../decisions/open-findings.md) traces and mends the first four, and lifts the limit of four commands.

- **The checker would not catch the original hover.** It judges S11 only across answers less than a second apart, and allows 2.5 s. The attack
  logged in every 1.8 s; the simulated hoverer and the forgery are quicker. Only the copied tests hold the half second of grace.
  The planted `hover-by-logging-in` is another bug than the old one, and the first of those tests passes with it.
- **A step that loops on a common input now hangs a server at its start,** with no word of why, because the [fingerprint's run](../decisions/identity.md) meets it.
  The original poison, one value of the stick in 256, did that. The runs above use a rarer input.
- **One seed of 8,000 broke S11** at `3e2eb6a`: seed 5290 of `sim --story within --faults limp,limp,rush,crash,pause,isolate,drain,stop,disk-stall,one-link`.
  A disk stalled for good, and a command was refused for over 2 s. The likely cause is that a worker whose replies do not wait for its disk bears
  with it for 5 s, although its offline players do wait.
- **Two seeds of 2,000 failed** `sim --story beyond --faults disaster,restore,crash,pause`, with the tests as they were and as they are. In seed 1910 one
  command got two receipts, for ticks 71 and 72 of the first era (S10). In seed 591 six states of honest players could not be replayed. We did not find
  out whether the system or the checker is at fault. The default mix passed 3,000 seeds.
- After an accepted loss, a read of a player who has had commands is excused if it cannot be replayed, unless a reply later reaches it.
- Three tests of stalls wait for every worker to be fit. With some forty tests running at once they timed out, because starved workers had stepped aside. They passed alone.
