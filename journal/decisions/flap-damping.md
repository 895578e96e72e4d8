# One player who turned out worker after worker

A worker steps aside when most of its players say that they cannot reach it. A player who is alone on its worker is most of them, and its shard takes it to the next worker.
In seed 67572 at `065db15` and seed 248123 at `d4e3587`, a cheat that sent no inputs did so to five workers in about 11 s.
In a direct test with three servers, a cheat that played for a second between complaints moved its shard every 1.4 s, 85 times in two minutes.

Nothing tells such a cheat from an honest player whose servers are cut off one after another, and T3 covers that player once in 10 s. So the aim is that rate, and not none.

| Option | Why not, or why |
| --- | --- |
| Doubt a lone player once three workers have stepped aside | Tried [earlier](no-ejection-for-lateness.md#balance). It does not ask who caused those three, and an honest player paused for 2.26 s |
| Believe a shard's complaints once in 10 s | Not built. The simulator cuts an honest player off as often as every 1.3 s, and demands 2 s each time |
| Count a shard's former leaders that are still out | Not built. In a small cluster they come back as soon as the last one steps aside, so the count stays low |
| Keep the count with the session | Not built. It changes the log and the snapshot, and a player who is alone on its worker is alone in its shard too |
| Have the follower that hears the complaint carry the player's traffic | Not built. Nothing would move, and a minority would be served too, but every worker would become a relay |
| **Ask for play between two moves, twice as much each time** | Chosen |

After *n* recent moves for complaints, a shard's complaints count again once it has applied 2^*n* − 1 inputs. One move is forgiven every 10 s.
A cheat that does not play gets one move in 10 s. One that plays gets about ten quick ones, and then the same. An honest player who is cut off six times running needs 0.63 s of play before the seventh.
The count travels with the offer of the shard, so a crash can lose it, which errs towards believing.

It costs this: if a shard is handed to a server that its players cannot reach either, their complaints count only when the earlier moves are forgiven, 10 s for each. That takes two faults at once.
Both seeds now pass, with two moves each: 67572 on the present code, and 248123 with the cure applied to `d4e3587`.

## The referee

The simulator's referee allowed a shard six takeovers for each fault, whatever caused them. The node's `a_lone_player_who_plays_between_complaints_is_believed_at_first_and_then_as_seldom` demands six quick moves with no fault at all.
The guide to overload, `SECURITY.md` and promise X4 all limit a cheat only in the long run, so the referee was wrong.

It now leaves a move out of that count if all of these hold, and allows it four writes like any other:

- The run has a dishonest player, and the old leader had stepped aside for complaints.
- No link between that server and any player has been cut in the whole run. So every move for a real cut counts as before.
- That leader had stepped 2^*n* inputs, of any of its shards, since it took this one, after *n* such moves that are not yet forgiven. So a lone cheat that does not play, as in the two seeds above, is judged as before too.

The simulator's `a_cheat_may_move_its_shard_as_often_as_the_play_between_its_complaints_allows` failed before. Of 24 such seeds, nine were stopped at their seventh takeover, and now pass with seven to ten moves in 24 s.
Seed 2579 of `--faults lossy --story within`, which first showed it, had stopped failing by then.

## Fillers that silenced an honest player

To see whether damping strands anyone, we ran 12,000 seeds of `--story within --faults cut-to-players,cut-from-players --seconds 12`. Seed 7381 failed, and did so without damping too.
A lone player's packets no longer reached its leader, which never stepped aside. A cut of 140 ms had come to nothing 5 s earlier, so these complaints presumably held no fillers back.
The fillers' states reached the client after 350 ms, it took them for answers, and its complaints ended too soon to be upheld. A direct test of that story failed.
Now a client that complains, and is not heard, is not sent those states. The fillers are still made, so it gains no time.

## A cut from the store at the end of an outage

Seeds 217735 and 266154 at `d4e3587` cut one server from the store within 70 ms of the end of an outage for all. It cannot tell that from being the last to connect again, and it waited 4 s, a figure that had no ground.
S11 gives every server 2 s to connect again, so it now waits those 2 s, and the 0.6 s that it waits for gossip before any such verdict. With the cure applied to that commit, both seeds pass, and the verdict comes 2.8 and 2.7 s after the cut.
That is still longer than the 1.3 s of a cut on its own. A shorter wait would move shards after a failover of the database, which a test forbids for 2.5 s.
