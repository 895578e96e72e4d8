# The C ABI

## A game whose sizes are not known until it is loaded

**The problem.** `Game` has its state and input as types, so a Rust game's copies and comparisons have constant sizes. A C game's sizes come
in a table at run time.

| Option | |
| --- | --- |
| Sizes at run time throughout the engine | Exact bytes on the wire, and one build. But it touches the log, the deltas, the client and the checker, for the sake of C. Not built. |
| The studio compiles the server, with its sizes as constants | Exact too. But a C++ studio then needs Rust to change a struct. Not built. |
| One size: the largest state and the largest input | Simplest. Measured below. |
| **Two sizes of input, one of state** | Chosen. |

A state's padding never changes, so no delta carries it, and it costs what Skyreach's 1,200 bytes already cost. An input's padding is in every
packet, in the log to both followers and on three disks. The same C game with its 2-byte input sent as 16 and as 100, beside Puck, which is
as simple and has exact sizes (`trial --sessions 3000`, six seconds of steady play, four pinned servers, dev profile, two runs each):

| | Bytes an input: up | down | replication | disk | Servers' CPU, s | Memory, MB |
| --- | --- | --- | --- | --- | --- | --- |
| Puck, in Rust | 34 | 35 | 20 | 11 | 9.4, 10.5 | 92, 93 |
| Rover, 16 | 48 | 37 | 53 | 61 | 9.9, 11.1 | 131, 133 |
| Rover, 100 | 132 | 37 | 226 | 313 | 13.4, 13.9 | 429, 413 |

One size would have cost a small game 25 to 35% more CPU and three times the memory. Two leave it about 5% behind Rust, and a game with 17
bytes pays for 100. Each size compiles the engine again, so there are only two, and a plain `cargo build` leaves the hosts out.

The price is that a C port of a Rust game cannot join that game's cluster. Such a game exports its own client, with `export_game!`.

The engine changed in two places: `Game::identity`, since a loaded game's name is no constant, and `Client::playing`. Neither is on an input's path.

## The table is global in a server, and not in a client

`Game::new` takes only a seed, so a server finds its table in a static. For a client that would be wrong: an editor reloads a game's code
while our library stays loaded, and a table that can be set only once would point into the old code. So each client has its own copy.
A test runs two versions of the rules in one process.

## A view, not events

The Rust client reports events through a closure. In C that would be a callback, which is awkward from C#, or a queue, which must be bounded
and could then drop the one event that says progress was lost. `SurefootView` has counters and the present status, which cannot overflow.

## What is not protected

A panic in our code stops at the boundary and poisons its client. A crash in the studio's `step` cannot be caught, and a player who finds the
input for it can end one owner after another. Rules in wasm would contain that; we have not tried them.
