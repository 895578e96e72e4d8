# Commands that nobody can keep out or lose

## The problem

A client written from the protocol's page alone found three faults at `087c4b6`:

- A client that confirmed no state kept its fourth command out for as long as it liked.
- An offline player could be sent six commands. The seventh failed after ten seconds, as "busy".
- A restore dropped a confirmed command but kept its key, so every repeat was confirmed and nothing happened.

They had one cause. A pending command was stored as a *mark*, in the list that replies carry to say which steps were not plain
inputs. That list must fit beside a whole state in one datagram, so it had eight places, and only the client could free them.
A new era cleared it, which is right for marks. The keys were in another list, which nothing cleared, and backups held neither.

An earlier attack had already shown a client filling the list with runs of fillers. The cure then was to reserve half of the places,
which left the client in charge of the other half.

## The options

| Option | Why not |
| --- | --- |
| More places | A whole state leaves room for eight marks. Any number can be filled by a client that confirms nothing. |
| Apply a command to an offline player at once | Its tick would have two states (S4). Spending a step on it instead grants time (S7). |
| A queue that yields one command a tick | The marks still overflow at any round trip above 40 ms, and the last of 1,000 commands waits ten seconds. |
| A reliable stream of marks, with acks of its own | Every client must implement it, for something that only checkers read. A client can still withhold the acks. |
| A count of commands in every reply | It costs a byte a reply, and says no more than the next row does. |
| **Number the commands, and list only the newest four** | Chosen. |

These were weighed on paper. Only the last was built.

## What was built

Each player has a command log (`node/src/commands.rs`) of the pending commands and the keys of the applied ones. It knows nothing of
clients. A pending command has no tick: it is due at the next step. So a new era needs no code for commands at all.

A mark is now only a report, made when the command is applied. The record still tells exactly what each state holds: the newest mark's
number says how many commands, and the API's receipts give the tick and the number of each. An input tests one flag for all this, where it used
to test whether the list was empty. Unconfirmed marks no longer make a follower step early, either.

A backup holds the log. A restore replaces state and log in one entry. It keeps newer commands that are still pending, and moves newer
applied ones to a list of the lost. That list is saved, and not merely returned, because an import whose answer is lost is repeated, and
the repeat would find nothing to report. Applying them again was possible, but an operator may be restoring to undo those very commands.

Two bounds remain, to limit a player's size:

- 4,096 commands can wait for one step, which is 128 KiB. The next gets HTTP 409.
- Keys are kept for the last 64 applied commands, and for up to 4,096 in the last minute of play. With 64 alone, a burst would push out keys
  whose requests were still being repeated. The old list of marks had hidden that, by never letting a burst in.

After an accepted loss, or a restore into a new cluster, no server knows which commands are gone. The keys went with the states, so the backend can repeat them safely.

## Why the checkers missed it

The simulator sent a player at most twelve commands, far apart, and had no client that confirmed nothing. A refused command was retried
and never judged. At a new era the checker took the first state on trust and forgot every promise, and nobody repeated a confirmed command.

Now the simulator draws bursts and that client, and a refusal breaks S11. The simulated backend repeats, after the read-back, each command
that never showed. If the checker can replay the old era into the new one's first state without the command, and the repeat still names the old
tick, that breaks S10. The simulated backend has at most four commands unanswered for one player, so that the checker, which judges each state as it arrives,
always has either a mark or a receipt. The witness judges afterwards, and places by its receipt any command whose mark found no room.

| Planted bug | First caught, with `simulate --seeds 0..300` |
| --- | --- |
| `new-era-drops-a-command` | S10, at seed 108 |
| `unconfirmed-marks-keep-commands-out` | S11, at seed 8 |
| `retried-command-applied-again` | S10, at seed 7 |

The checker does not notice a key that is forgotten at a new era while its command stays in the state; only a test of a real restore does.
