# World time and facts live in the state

## The problem

A step saw one player and a world that never changed. A trial of `f130a716` as a new studio would use it built a platform and a door out of commands. Its clock was 3 s wrong after a short logout.
A player at the door jumped 0.66 m at a round trip of 100 ms, and 1.56 m at 250 ms. With the opening dated 500 ms ahead the jump was 0, but the backend had to send one request for each player, and catch every login.

## The options

| | Callbacks in the sweep, with marks | Plain bytes, before every step (built) |
| --- | --- | --- |
| The game writes | `set_time` and `learn` | One field, and a call of `advance` |
| A bad fact | Can panic in `learn`, so it needs a trial in another process | Is only copied |
| A client that holds 240 inputs back, or is teleported | Is through the wall before the sweep comes | Is told before each step |
| The wire, rows, the lab's record | A new kind of mark in each, and a rule for when marks overflow | No change |
| A read through the API | Has no marks, and so cannot be replayed | Has the stamps |
| A new leader | Compares a list of revisions in each session | Has nothing to take over |
| In C | Two more callbacks | An offset and two sizes |
| Costs | A lookup every 50 ms | A lookup at every step, and 16 bytes of the state for each slot |

The first was the plan. It was dropped on paper, once it was clear that marks reach neither a read nor a client that stays silent. Only the second was built.

Each update leaves its step's stamp in the state, and adds one to a count there. That is all that a checker needs to replay, unless one place was written twice between two states that it saw.
It then knows that from the count. Marks would have had the same limit when they overflowed.

At first it took such a state on trust. Now it replays without the covered updates, which seldom change anything else, and a failure (`world_untold`) fails the run.
That replay is a guess at the states between, so 20 seeds of 197 then broke S4 when one of those arrived late. A late state now supplies the updates that it still shows.

`Game` has no associated type for a fact, because such a type can have no default, and every existing game would have stopped compiling. `SurroundingsLayout::of` takes the type from the field.

## The clock

World time is Unix time in ticks, so a backend can compute it, and it needs no record in the cluster. A player's is the cluster's, less its unspent credit, plus the head start. A step spends one credit and adds one tick, so the two stay
together by themselves. The leader sets the time only at a login, or when it has slipped by over 5 ticks: after an outage that overflowed the bank, or a restart from disks, across which the shard's clock stands still.

Views had no room for a second tick: forty neighbours fill exactly 1,200 bytes. So in a game with surroundings, the tick in a view *is* the world time. Nothing else used it but interpolation.

## What went wrong

- **A guard against a stale leader did harm.** A leader that found a later revision in a state than its own left that state's facts alone. In one seed of 2,000, a player walked into an older fact's region meanwhile, and was not told.
  Without the guard, a handover can take a change back for 25 ms, which a change that is dated ahead does not feel. The guard is gone.
- **The filler at a login was made only for a player at rest.** In two seeds of 2,000, a new client logged in to a session that had been online through a restart of its shard, and its first state was 2.5 s behind. Now every new client gets the filler.
- **The first ferry turned at once, and its riders were drawn up to 54 cm off.** Two of the first three rides were 18 and 19.5 cm off, which is just what a jump of six ticks would give. So the clock was blamed, and made to ignore late gossip.
  The next rides were 10 and 54 cm off with no correction at all. Neighbours are drawn on a straight line between two views, and that cut the corner, most of all across the kill's pause. The ferry now follows a cosine.
  The change of the clock was taken back, and then made again for a true reason: the outside check saw `/v1/time` up to 310 ms behind on busy cores, and a fact's notice is counted from that.
  That was not the whole cause: on a starved machine it has since been 290 ms behind. A worker reports the time of its last pass, which is the next suspect.
- **A server that started believed an old store.** The outside check put the store back while three servers were cut off from it, and restarted the fourth. That one listed some 20 confirmed changes too few, and stepped 2,300 states on superseded facts.
  A server now starts from the furthest position that its disk or any peer has seen. If the store is behind that, it copies the peer, or else has no facts until an operator accepts the loss. [Four more ways](../bugs/facts-lost-unnoticed.md) were closed later.
- **A server that was cut off from the store listed its own copy,** 5 s and 18 changes old, and a backup through it would have lacked them. A read now needs a poll that began after it.
- **The footprint was taken before the briefing.** A review showed that a footprint which depends on a fact let a step write outside it, and a state be confirmed that was never saved. A game with surroundings now has its whole state compared.
- **The checker took a later command for proof that an earlier one was lost.** It asked whether a command would change an era's first state. With the filler, that state can already have a later teleport.
  It now asks whether the state before, with the command, leads elsewhere. That and the states between two that could not be joined made 100 of 1,443 seeds fail, none by a fault of the servers.

## Late gossip

This was the bug [`late-gossip`](../bugs/late-gossip.md), which [the agreed date](agreed-date.md) has mended. It broke W1 in one of 34,000 of Puck's seeds: in 9503069, a state's time was 59 ticks behind the sending of its input.

Both of the leader's peers had been frozen. When one woke, the only date that the leader had of any peer was 1,199 ms old. `WallClock::compare` gives a tie to the earlier date, and takes a fall of over a second for a clock that was set, not for a delay.
So the leader's world time fell by 1.2 s. It then froze too, and a worker compares no clocks for 1.5 s after a freeze. A player's own time never fell, but after a long outage it was set too little forward.

A tie could leave the world time alone while that lies between the two middle dates. But servers whose clocks are split evenly could then disagree for ever, and a server with a wrong clock and one peer would keep it.
Or a large fall could count only once it has lasted for 1.5 s. Neither was tried.

## Facts in the store

| Question | Choice | Instead of |
| --- | --- | --- |
| How does a change reach every server? | Each polls a log every 25 ms. That is 40 small queries a second for each server, so beyond a few hundred servers they should pass it on among themselves | Pushing, which needs the poll anyway for whoever missed it |
| Who judges that a place is too crowded? | The server that takes the request, by its own mirror. It appends only if the log's head is the one that it judged by | A rule in SQL, and the same again for the embedded store |
| What if the store goes back? | Revisions follow the date, and a mirror only goes forward. At each new run of the store, a server reads it all again, and appends what is missing | Refusing until an operator speaks, while every server holds the very data that was lost |
| How do workers share 100,000 facts? | Grids in 512 tables, of which a change copies at most four. A worker is handed a new `Arc` | A lock on the path of an input, or a copy for each worker |
| Where are the tables in PostgreSQL? | In the schema `surefoot`, made only by a game that has facts | A new version of the schema, after which no earlier dump would restore |

## What it costs a game that has none

Skyreach, on one tape of the replay bench, with `6870e8e3` and the new build taking turns on one core. The bytes sent and written had the same hash in every run.

| Build | Time, three runs | Instructions |
| --- | --- | --- |
| The briefing made outside the guard's closure | 1.082, 1.093, 1.106 | 1.005 |
| Made inside it | 1.007, 0.997, 1.009 | not counted again |

The closure is not inlined, so a `None` that it captured was copied and tested for every input. The count of instructions hardly showed that.

## The trials

Each is one run of `cargo xtask trials world`, or of its lab by hand, on a machine that other work shared: 42 to 58% of the cores' time, where that was noted. Round trips are 20 to 250 ms, and the busiest server is killed.
All came before the mends of the old store and of salvaged events.

| Trial | Servers | On time | Corrections | Also |
| --- | --- | --- | --- | --- |
| A door for 5,000, dated 500 ms ahead, 8 openings | 6 | 99.74% | 0 | |
| The same | 8 | 99.90% | 0 | |
| Not dated ahead, as a control | 6 | 99.72% | 690 | Failed T4 and T5 |
| Dated 500 ms ahead, and put just as the server dies | 6 | 99.83% | **3**, all among its 863 players | |
| Dated 800 ms ahead, likewise | 6, 8 | 99.80%, 99.95% | 0, 0 | |
| 100,000 facts on PostgreSQL, 100 changes a second | 6 | 99.87% | 0 | **Failed T5:** 494 logins were refused while the facts were put, in 4.0 s |
| The same, with the facts' thread at a lower priority | 8 | 99.94% | 0 | Put in 2.7 s. A change took 7 ms, and 46 at p99 |
| 3,000 players on the plate | 6, 6 | 99.98%, 99.99% | 0 | All 467,612 and 469,747 crossings came in order, at p99 within 46 and 39 ms |
| 55,000 commands a second through one server, 4 batches in flight | 6 | 99.74% | 0 | **Failed:** 48,988 a second |
| The same, 16 in flight | 6 | 99.78% | 0 | 54,871 a second. **Failed T4,** with 98.84% |

Six servers are rated for 4,500 players, so the trials of 5,000 moved to eight. The lower priority was not measured by itself. In the last two, one core has that server's worker, its HTTP threads and the reader of events.

A failover takes 380 ms, so 500 ms of notice cannot cover it and a round trip of 250 ms as well. [Forecasts](forecasts.md) have since closed that gap.

Two browsers on the ferry, at round trips of 20 and 20, 20 and 250, and 250 and 250 ms, each drew the other within 3.2 cm in every frame, through a kill. The machine gave them only 22 to 35 frames in the five seconds.

Five planted bugs are caught by the simulator, each within 25 seeds. A sixth, a step with news that is logged by its input alone, had not been found when its hunt was stopped, and is not kept.
