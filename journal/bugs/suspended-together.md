# `suspended-together`: a host woke, and confirmed in an era that had ended

Mended.

## How it showed

A host with two servers of five was suspended, and their loss was accepted. When it woke, the old leader confirmed 1 to 11 commands in the ended era, for up to 0.27 s.

## Cause

A worker's time came from the monotonic clock, which stands still during a suspension. So its lease had not run out, and it knew of no absence.

## Fix

A worker counts time by `CLOCK_BOOTTIME`. A hypervisor's pause stops that too, so it also reads the wall clock in every pass, before it commits.
If that has gained 0.6 s or more, the worker is in doubt as after any absence, and no lease from before the jump counts.

The doubt alone would not do. It ends when the map is current, and a leader that then learns of an accepted loss keeps the lease that it had. Nor is the worker's own time moved on: that would give every player credit for a clock that was only set right.

**A guest may resume with all its clocks as they were.** Nothing in it then differs from a machine that was never paused, and to ask a majority before every reply would put most of the cluster into each one.
But a takeover without proof takes over 3 s, and whoever talks to the leader has a clock that ran on. So these wait until the lease has been renewed by a question that was asked after they came, which [cannot succeed](../decisions/model-check.md#the-lease) once that takeover waits:

- **Every answer of the API,** but those that only draw players for views and maps. The question goes out beside the log, so the two waits overlap.
- **The first state after a login.**
- **The next state of a client that has been through a silence** (`node/src/serve/absentees.rs`). It has sent probes meanwhile, and each of its packets has either arrived or left a gap in the numbers. Twelve of those are the sign. A client that slept skips twelve numbers.
- **The fillers of a client that is not heard.**

The other replies wait for nothing more than before. If the peers have not answered within 50 ms, the coordinator is asked too.

## Tests

In the node's `losses`: `servers_whose_clocks_stood_still_through_an_accepted_loss_confirm_nothing`, and `play_goes_on_after_a_jump_of_the_wall_clock_with_the_coordinator_or_without`.
The node's `pauses` stop two servers' clocks until the three others serve a new era, with requests, logins, and clients that wait, sleep, turn away or have their packets queued.
No test of ours suspends a machine. The choice of clock was checked with real processes, under a library that stops the monotonic one.

## Cost

Two more readings of a clock in each pass. When a server's wall clock is set forward, its replies wait for one write to the coordinator, or for a second if that is away.

Each of those answers waits for a round trip to most members. A worker makes such rounds at most 0.2 ms apart for each member, so they cost it 5,000 datagrams a second at most, and add up to 20 ms among a hundred servers.
With half of the members down, each waits 50 ms and for a write to the coordinator. A leader that knows its own loss to be accepted gives none of them until the coordinator has settled that.

## What is left

What was asked before the pause may be answered after it. No design can prevent that: the pause may fall between the last check and the sending, and to the one who asked, it is a reply that the network delayed.
The same holds for a client that was paused with the servers, clock and all, for up to 2 s: it sees just what it would if the pause had begun that much later. Each is told of the loss when it logs in again. So `accept-loss` now [asks for the operator's word](paused-client.md) that no leader is paused.

A client that sleeps and skips no numbers, as those before this change, is confirmed for as long. And `--absent-are-stopped` is still trusted.

## The attack

A second reader read the code for a clock that is stepped, either way or in the middle of a pass, and found only the pause that is named under Cost. No real clock was stepped.

The first test of the stopped clocks paused two servers of three. Those are a majority, whose loss no takeover accepts without the operator's word, and they must play on when the third server and etcd are down. It now has five.
Our first cure forgot the fillers, and a client that had turned to the new leader adopted 165 of them from the old one.
Holding them back then lost the last ones before a time-out, so a client that came back made a few inputs for their ticks, and `a_player_back_from_a_long_silence_loses_no_input` failed. That state is now sealed at once, and waits for the lease.

A third reader tried 40 logins and a read with real processes: on four servers without etcd, on two of four with it, and on two of two without it. All worked, and the read took 12, 68 and 8 ms.
