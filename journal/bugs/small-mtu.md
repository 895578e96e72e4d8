# `small-mtu`: players behind an MTU of 1,280 were locked out

Mended. It cost service, and for those players it was for good.

## How it showed

A C game with a state of 8 bytes, `node.saved = "disk"`, and a router whose link had an MTU of 1,280, as many VPNs have. The first visit worked. At each later one, 8 of 8 players
never got in, and no server warned. Skyreach met it with its default settings once a state carried several marks. At 1,240 no Skyreach player got in at all.

With the lab's new `--mtu 1280`, and after proofs had already been deleted, the scenario of the test below (then with 90 sessions) dropped 33,911 datagrams. The 30 sessions that had come back to a state with marks
got no answer when they were read back.

## Cause

Packets to a player had no limit but Ethernet's 1,472 bytes. A whole state of 1,200 bytes took 1,230, and up to 1,440 with its marks. Servers set don't-fragment, so a router dropped it.
Marks go only once the client has confirmed a state, which it could not, so every later login met the same packet. A C game's state was padded to 1,216 bytes whatever its size.

The largest view had the same fault, with 1,280 bytes at the default range. Bundles of 1,472 bytes did not fit the MTU of 1,460 that some clouds have, nor 1,500 over IPv6.

## Fix

[No packet to or from a player has over 1,200 bytes](../decisions/parts.md). That page has the options, the runs and the cost.

## Tests

- `players_behind_a_small_mtu_play_and_come_back_even_across_a_kill`, with real processes.
- `whole_states_with_marks_fit_a_small_mtu` and `parts_get_through_a_link_that_loses_reorders_and_duplicates`, with real workers in memory.
- `a_whole_state_travels_without_its_padding`, `the_largest_view_fits_a_datagram_and_reads_back`, and those in `crates/wire/src/parts.rs`.
- Servers, view servers and clients assert the limit where a packet leaves, and the simulator's network checks it both ways.
