# Tests that changed with the living world

| Test | Change | Why |
| --- | --- | --- |
| `new-game`: two tabs see each other and the bots, and one plays through a kill | It expects exactly one filler, where it expected none | The template's game now has surroundings, and [its login takes one](../../docs/build/world.md). The test failed with that one. The kill may still cost none |

[The twenty-eighth check](twenty-eighth-check.md) has the changes to the checker.

## With forecasts

| Test | Change | Why |
| --- | --- | --- |
| The trial `world+door-at-kill` | Its door is dated 500 ms ahead, and not 800 | That is W1 |
| The check of the promises, on a player's time | It may trail by 500 ms and 2.4 s, which is 50 ms less, and **lead by 250 ms, which is 50 more** | Those are the bounds of S11 and S7, as W1 says. [The clock's slack moved](../decisions/forecasts.md#the-50-ms) |
| That check's own client | It ignores a Notice of type 6 | The protocol allows that |
| The checker's `world_untold` | Such a state is replayed without the covered updates. If that fails, an honest player's fails the run. A count that no leader can have made breaks S5 | It was taken on the server's word |
| The checker, on a rewind of a state that no client saw | It is not judged if it differs from a replay that lacks covered updates | It had no replay at all there before |
| `many_players_do_not_pause_for_long_while_every_link_loses_nine_packets_in_ten` | It must pass. A new test, at 95%, is expected to fail | [Mended at 88%](../bugs/all-links-cut.md#the-window) |
| The node's toy game | A fact takes effect at its date | The old tests' facts have the date 0 |
| The trial `world+commands` | A sender gives a server up after 1 s, and not 15 | The lab sometimes kills that very server, which then closes no connection. The trial of doors already did so |
| `nobody_is_found_on_the_way_of_a_teleport_or_of_a_leap_in_time` | It requires the player whose time leaps to be listed, and so does the simulator | [Its absence was a wrong answer](../decisions/rewind.md#found-on-the-way) |
