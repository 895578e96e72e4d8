# One agreed date, which may be unknown

## The problem

The date had five definitions: a worker's for tokens, its world time, the API's for tokens, the API's for eras, and the machine's. They differed at a tie, at a start and after a freeze.
None could say "unknown", and the dates that gossip carried had no known age. Testers showed ten bugs that came of this, from a kick that one clock undid to ticks that were used twice.

## The design

`node/src/wall_clock.rs` holds the date as an optional offset from the worker's own time, which nobody can set. The other threads read the first worker's offset.

| Question | Choice | Instead of |
| --- | --- | --- |
| How does a clock reach a peer? | In the answer that renews a lease, which echoes the question's time. Every worker asks about twice a second | Gossip, which third parties pass on at any later time |
| What does a delay do? | Nothing. An answer bounds a clock between two moments, and a clock that may equal the date counts as equal. A first date needs answers within 500 ms. After 1.5 s, slower ones will do if they bear the machine's own clock out | Half the round trip, by which the date would waver |
| What moves the date? | The median, if a lease's quorum and most of the voters are within a second of it. A fall of under a second is slewed, and a move of over a second [takes most members](../bugs/starter-breaks-a-tie.md) | Two rules for ties, one to the later date and one to the earlier |
| What does a tie do? | The date that most members last agreed on stands. A worker that has none takes a peer's | No date, which would stop logins for one wrong clock and one restart |
| Who may begin? | Most members. After 500 ms, most of those that are up, and at least two. A tie ends such a provisional date, and so does any server's start | Most members only, which would bar an operator's recovery with most servers gone |
| What if the machine's clock jumps forward? | The date is unknown until the next answers, since a hypervisor may have paused the machine | Going on, and admitting expired tokens after a pause |

Without a date, logins and takeovers that need the calendar wait. Tokens, kicks, `/v1/time`, figures, changes of facts, commands that expire and an operator's eras get 503. Players who are online play on, and ordinary failovers need no date.

## A kick's bar

One field meant both "a newer token was used", which may lapse, and "kicked", which must not. There are now two. A login compares its token with the kick's bar, by no clock, and never writes it.
If most clocks were ahead at a kick, its bar stands, since lowering it would let in the tokens of those same clocks. Only a new kick replaces it, and only if it is over an hour ahead.
At first two seconds were enough. A tester set all clocks back by 12 s, and a second kick then freed a token that the first had barred.

## What it costs

- A worker that leads nothing now asks each other server twice a second, as a leader did already. Gossip is a few bytes shorter.
- If all servers start and no majority of their clocks agrees, as with two against two, every shard stalls until the clocks are mended. `status` says so. [A tie that stood before they stopped](../bugs/tie-bars-restart.md) is the exception.
- While most of the servers that are up have the same wrong clock, and no member remembers a date, their provisional date is wrong.
- After a hypervisor's pause that its guest does not notice, the date trails until the next vote, for up to 0.7 s. It was 0.1 s.
