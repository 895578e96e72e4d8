# Every change has a deadline

## The problem

A backend sends a request, gets no answer, and gives it up. The kernel, a pool or a balancer delivers it later all the same. By then the backend may have made a later change, which the late copy undoes.
[One short cut](../bugs/given-up-put-lands-late.md) put 40 confirmed facts back in that way.

Eight earlier fixes had each closed one path, with keys, with expiries between servers, and with checks after a freeze. All left the first hop to an option that the backend had to know of. A late request has the very bytes of a new one, so no server can tell them apart unless the request says something about when it was made.

## The options

None was measured. They differ in what they can promise.

| Option | Verdict |
| --- | --- |
| Require a key | A key protects only if a repeat with it succeeds. A request that is given up for good leaves no record, and its late copy acts. Keys of commands are also forgotten after a minute of play |
| Drop a request whose connection has closed | The close may come later than the request, and a pool or a proxy may never close |
| Date a request by its connection's last answer | That is unsound behind any balancer that holds a request and then opens a new connection |
| Answer with a redirect that carries a fresh stamp | Clients that follow redirects would need no change. But to `curl --fail` and to many programs, 307 is no error, so they would lose changes in silence |
| Order changes by the backend's clock, as last-writer-wins stores do | Each fact would have to store that date, and two backends' clocks would decide which change is lost |
| Require the position in the log of facts that the backend last saw | It needs no waiting and no clock. But it costs a read before each change, makes writers of one fact retry, and does nothing for players, who change a hundred times a second. `if_revision` offers the same for one fact |
| **Require a deadline** | Chosen. One rule covers every route, it stores nothing, and it costs no round trip. The header existed already, and older servers take it, so a backend can be upgraded first |

Its price is that a backend which gives up before its own deadline must wait for that before it makes a conflicting change. A repeat with the same key need not wait.

## Each request

`guard`, in `server/src/http/late_copies.rs`, is this table as code. A route that it does not name needs a deadline.

| Request | What a late copy could do | Why it cannot |
| --- | --- | --- |
| A put or a deletion of facts | Undo a later change | The deadline, which is looked at again just before the commit. The commit names the log's head, so it fails if a later change has been made since |
| The same, each with an `if_revision` above 0 | Nothing | Any later change ends that revision for good. 0 is not enough, since it holds again after a deletion |
| An import of facts, or an accepted loss of them | Undo a later change, or accept a later loss | The same deadline |
| A command | Follow a later teleport, or be applied twice once its key is forgotten | The deadline, which is looked at again as the leader is handed it. A leader takes each player's requests in order |
| A batch of commands that all have `expires` | Nothing | That is a deadline, which the leader judges |
| A kick | End a later login, and bar later tokens | As for a command |
| A player's deletion | Erase later progress and commands | As for a command |
| A release | End a later quarantine, and drop later commands | As for a command |
| An import of players | Put a released player back in quarantine | The deadline. Its states were [safe already](../bugs/late-import.md) |
| An import of events | Add the events of a restore that was given up | The deadline, as it comes in. A shard also takes only one such import in each era |
| `resume`, `accept-loss` | End a later stall, or begin another era | The deadline, which is looked at again before the first write to the coordinator |
| `drain`, `retire` | Drain a server that has restarted, or retire one that is down again | The deadline, which a drain takes with it to its server |
| An acknowledgement of events | Nothing | It covers only what its reader had dealt with, and a shard's place never moves back. The events that it reads stay unacknowledged |
| A list of figures | Nothing | It has its own time, replaces only an earlier list, and is shown until 2 s after that time |
| A token | Nothing | It reaches nobody, and a token bars older ones only once it is used |
| Reads, `try-facts`, `try-players` | Nothing | They change nothing |

## Why it is looked at twice

The header used to be judged only as the request came in. A server then tries for 10 s more, so a request could act long after its client had waited its deadline out.
The deadline is now a value of the task that serves the request (`server/src/hub/deadline.rs`), as in gRPC. Passing it through every handler would have let a new route forget it.

## Wrong guesses

- We first meant to leave commands alone, since they add to a player and have keys. But a late teleport undoes a later one as surely as a late put does.
- We first let a server with no agreed date judge deadlines by its own clock. A clock that is a minute slow would then take a copy that is a minute late. Such a server now refuses, except for a drain and a retirement.
- That refusal first came at the door for every route, and hid the more useful ones of `accept-loss` and of facts. Three existing tests caught it.

## What is left

- Deadlines go by the agreed date, which can stand still or fall. [A later decision](confirmed-dates.md) deals with both.
- A server that has never had an agreed date takes a drain or a retirement whatever its deadline.
- A request that a leader was handed in time may still wait there for the store. No later request for that player passes it, but a kick bars the tokens that are issued meanwhile.
- An operator's word that has begun to act is finished, for up to 10 s.
