# The real client in a browser

A visitor should feel the promises in a minute: prediction, authority, and a failover that corrects nothing. That is only honest if the page runs
the client and the rules that everything else runs. Both compiled to wasm with no change, in 234 KB.

## Where browsers meet the relay

| Option | For | Against |
| --- | --- | --- |
| QUIC and TCP inside a relay's loop | no extra hop | TLS and an async runtime on the thread that carries every UDP player |
| A station of its own, fed through channels | no extra system calls | a second driver for the relay's logic, with its own timers and limits |
| **A UDP socket for each browser, to the relay on loopback** | the relay does not change, its limits hold, and the gateway is tested against an echo | a descriptor for each browser, and one more datagram each way |

We took the third by reasoning, and built neither of the others. Its capacity is not measured. A studio whose players are mostly in browsers should look at the second.

## A packet does not always fit a datagram

The first page sent only datagrams, and passed every test. Then we cut its link for 2.5 s while changing every control at every tick.
The client repeats all unsaved inputs, so its packets grew to 1,229 bytes, and Chromium 156 reported `maxDatagramSize` 1,211.
None of those could get through. A failover long enough to fill the packet would have left the client stuck until it logged in again.
Whole states are larger still, and fit only once QUIC has discovered a larger MTU, as it does at once on loopback.

Smaller packets for browsers would have changed the protocol, and a whole state would still not fit. So a packet that is too large takes a stream of its own,
in either direction. A test sends 1,472 bytes through Chromium and back. Chromium's datagram queues also default to one packet, so the page raises them.

## The client has its own thread

A client that makes no input for about 350 ms gets fillers, and so corrections. A page that compiles shaders, draws in software or sits in a hidden tab stalls for longer.
So the client and its transport run in a worker, and the page draws between its reports, 16 ms back. We did not try the main thread. We did make the same mistake
in small: the chart was sampled by the page's timer, and under software drawing it missed a failover altogether. It is now built from the worker's reports.

`taskset -c 20-21 node --test tests/browser.test.js`, three times: four servers, a relay, 20 bots and Chromium drawing in software, all on 2 cores, in the dev profile.

| Transport | Longest pause in states across a kill, ms | Round trip, ms | Corrections, fillers |
| --- | --- | --- | --- |
| WebTransport | 310, 290, 290 | 3.6, 2.6, 2.2 | 0 |
| WebSocket | 280, 290, 300 | 3.2, 2.1, 3.6 | 0 |

On 20 cores shared with a load average near 100, the pauses were 290 to 390 ms.

## The speed hack

A fast clock would show little: the client steers by the credit that replies report, and would soon wait of its own accord.
So the page makes 150 inputs outside the schedule. In one run it made them in 650 ms and the server stepped 80. Afterwards the pacing waits too long,
since it counts the lead twice, and the cheat ends in a couple of fillers and a correction of 0.2 m. We left that: it happens only to a cheat.

## What the dashboard calls latency

A server cannot see a player's round trip. The only timing that it had was the length of a pass of its loop, which says nothing of a slow follower.
So each held reply now carries the time at which it was made, and goes into a histogram when it is released. That reads no clock, and its cost was not measured apart.
Sampling one reply at a time would be cheaper, but would count a long stall as one sample.

## Looking at it

The ghost trails the player, which puts it between the player and the camera: in the first screenshots it hid the player entirely. It is now masked by a stencil,
and the camera stands a little to one side. With 150 bots in range, hardly one could be seen, so figures grow with the square root of their distance beyond 30 m.

"Kill my server" at first refused unless every worker was fit. On a starved machine, bots that fell behind got a server marked as cut off from players,
and the button stayed dead. It now waits only for every server to be up and every shard protected.

## Tools

`wasm-bindgen`'s command line must match the library's version exactly, so a short example calls its library, from our own lock file. No bundler is used:
an import map finds three.js. Where `rustup` cannot add the target, Debian's `rustc-web` builds the standard library from source. We forced that route, and every test passed on its output.
