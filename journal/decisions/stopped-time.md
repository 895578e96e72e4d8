# Stopped time, tokens from the future, and long silences

A client written from the protocol alone found three faults. None of our checkers had a word for any of them: they asked whether a session
had too much time (S7), never too little; every token came from the one right clock; and no simulated silence outlasted the 5 s timeout.

## A player hung in mid-air for 21 s

The player was online, with no filler and no strike, and a teleport waited for it. Three rules, each sensible alone, made the hole.

1. After a rest, time started with the first input, or 2 s after the login ([trials.md](trials.md)). We wrote there that a cheat gains nothing.
   That was wrong: the 2 s ran from the *latest* login, so logging in every 1.8 s put the start off for ever.
2. Packets that named an old route counted as silence even when they were stepped, so a goodbye could bring a rest at once.
3. A rest forgave whatever credit was unspent.

Reading for more, we found a fourth way. While fillers were held, for whatever reason, the sweep skipped every session. Credit stops at 240 ticks,
so a hold of over 2 s lost time for good, and players can cause holds by complaining or by flooding.

The common root is that time could be *written off* in several places. Now a session's time runs from its login to its rest, and each tick of it is stepped.

- The login starts the clock. The state "connected, but time has not begun" is gone, with its constant.
- A rest first spends all credit on fillers. A step or a goodbye is a sign of life, whatever route it names.
- A hold is only a longer grace, of 230 ticks, so the bank never overflows. This does not depend on who holds fillers, or why.
- The one exception is an outage of the cluster's own. The owner logs the time at every sweep, so it knows one by a gap of a second in
  that log, and needs no list of causes. For a second afterwards the bank may stay full, or clients would lose the 200 inputs that they kept.

| Option | Why not |
| --- | --- |
| Count the 2 s from the first login, not the latest | A goodbye and a login would still buy 2 s of every 3 |
| Start the clock at the login, but give the first input 2 s of grace | No time is lost, but each rest buys a lag switch of 2 s |
| Call a session offline until its first input | It renames the hover, and a command would still wait |
| Cap every hold alike, after an outage too | After a long outage the bank is full, so fillers would void kept inputs before they could arrive |

**The price** is the one that rule 1 was made to avoid: a handshake that loses packets for over 350 ms meets fillers, and the client's first inputs
may be void. To shorten that, a repeated Welcome now brings the state with it, which saves a round trip and 40 ms.
On the `lossy` scenario's link (100 ms, 5% loss in bursts), 400 simulated players who joined lost 111 inputs in all, against 2 before. On real processes, 300 players
lost 108 of 845,663 in 30 s, against none. Each was one run. The scenario's aim, 99.9% applied, still holds.
It holds narrowly on saturated cores, which lengthen the handshake: the lab's test of that link once lost 61 of 55,044 inputs there, and failed. In memory, 700 players lost 102 of 364,163 inputs in 6 s,
82 of them while joining. With 150 ms more grace for the first input they lost 88, and with the full hold 31. We first blamed the client's back-off, but one that ignores short silences still lost 74.

**The checker** cannot take a reply's arrival for the session's present, because a delayed reply makes anyone look behind. It judges only states that answer a
login or an input, against the time when that was sent, and only across unbroken runs of answers from one owner. It allows 2.5 s, since a record
does not show when an owner was holding fillers. The half second of grace is asserted by the tests in `crates/node/tests/behaviour/time.rs`.

The simulator finds the planted bug `hover-by-logging-in` as S11 within its first few hundred seeds.

## One token barred its player for a year

A login bars older tokens, and nothing checked that a token's date was past. Now a token more than 1 s in the future is refused, and the client keeps
trying, so a backend that is a few seconds ahead only delays logins. Within that second a token counts as present, and supersedes others as usual.

The server's own clock can be the wrong one, and the new refusal made that matter more.

- A server that is ahead would accept such a token. So a bar that lies in the future is ignored.
- A worker read the wall clock once, to be safe from jumps. One that started before its clock was set would now have refused everybody until a restart.
  Our first cure was to follow the wall clock, but then a jump locks players out, which the `clock-step` trial forbids. A worker cannot tell which reading is right,
  so a token may fit either. The cost is that a clock that is behind accepts tokens that expired at that date. ([Since replaced](search-in-rare-paths.md) by the median of the servers' clocks.)
- Any worker at the door used to refuse an expired token, for every shard. Only the owner judges dates now.

We did not try storing the earlier of the token's date and the present as the bar: a kick could then not bar the token that was in use.

## A silence of 6 s cost inputs afterwards

The owner closed the session after 5 s, and dropped its packets without a word. The client's login had backed off to 400 ms or more, and it made inputs meanwhile
for which no credit was accruing.

A sealed notice cannot mend that. One sent at the timeout is lost in the same silence, and after the eviction no server has the key. Keeping keys for longer only moves the limit.
So a worker answers any packet that it cannot open with a Reset of 9 bytes, like QUIC's stateless reset, at most 5,000 times a second.

It is not sealed, so it must be harmless to forge. The client heeds it only while it hears no states, and only starts or hastens a login beside the old connection.
A worker in a takeover sends none, or every failover would become a storm of logins. From the Reset to the next state the client makes no input, as at its first login,
because fillers may have taken those ticks. The lab counts those frames as `inputs_unmade`: at most one a player on a clean link.

At first any worker sent Resets once the shard had a settled leader. Then, on busy cores, the lab's tests of a restart and of a full disk dropped 1 and 4 inputs with no correction,
which means that the clients never made them. A worker that has just lost its replica knows no connection, so it reset every client whose probe reached it before the new leader's first state did.
We did not capture those two runs' packets, but a test of the node shows the fault every time. Now only the leader sends Resets, because only it knows that a connection is closed.
