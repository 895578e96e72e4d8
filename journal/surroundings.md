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
It then knows that from the count, and says `world_untold`. Marks would have had the same limit when they overflowed.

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
- **A server that started believed an old store.** The outside check put the store back while three servers were cut off from it, and restarted the fourth. That one listed some 20 confirmed changes too few, and stepped 2,300 states on superseded facts.
  A server now starts from the furthest position that its disk or any peer has seen. If the store is behind that, it copies the peer, or else has no facts until an operator accepts the loss. If every server crashes, the last 200 ms are still unguarded.
- **A server that was cut off from the store listed its own copy,** 5 s and 18 changes old, and a backup through it would have lacked them. A read now needs a poll that began after it.
- **The checker took a later command for proof that an earlier one was lost.** It asked whether a command would change an era's first state. With the filler, that state can already have a later teleport.
  It now asks whether the state before, with the command, leads elsewhere. That and the states between two that could not be joined made 100 of 1,443 seeds fail, none by a fault of the servers.

## Facts in the store

| Question | Choice | Instead of |
| --- | --- | --- |
| How does a change reach every server? | Each polls a log every 25 ms. That is 40 small queries a second for each server, so beyond a few hundred servers they should pass it on among themselves | Pushing, which needs the poll anyway for whoever missed it |
| Who judges that a place is too crowded? | The server that takes the request, by its own mirror. It appends only if the log's head is the one that it judged by | A rule in SQL, and the same again for the embedded store |
| What if the store goes back? | Revisions follow the date, and a mirror only goes forward. At each new run of the store, a server reads it all again, and appends what is missing | Refusing until an operator speaks, while every server holds the very data that was lost |
| How do workers share 100,000 facts? | Grids in 512 tables, of which a change copies at most four. A worker is handed a new `Arc` | A lock on the path of an input, or a copy for each worker |
| Where are the tables in PostgreSQL? | In the schema `surefoot`, made only by a game that has facts | A new version of the schema, after which no earlier dump would restore |
