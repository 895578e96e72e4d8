# A twenty-ninth check of the replaced tests

A reader who wrote none of it read each change of a test or a judge from `50b77e36` to `ae9fd898`: those that the pages on [the world](world.md#with-forecasts), [zones](zones.md) and [figures](figures.md) list,
the changes to `testing/check` and `testing/promises`, and every assertion that was taken out.

## Laxer

| Change | What it let pass | Verdict |
| --- | --- | --- |
| Promises: a player's time may lead by 250 ms, not 200 | 30 ms more than the guide's 220. Its forgery, `time-ahead`, no longer lay beyond the limit | **Made strict:** the limit is the guide's, with no slack. It had 50 ms of slack before |
| Promises: a cut from all players is taken off the pause of clients that are never carried | A server that never steps aside. Nothing else in the check held O23 | The excuse is right, since too few players were carried. **Made strict:** the new schedule `unreachable` has most of them carried, and excuses nobody |
| Node: the direct worker of `a_takeover_needs_more_room…` carries 1,300, not 2,000 | A takeover's reserve that is half as large again | **Made strict:** it carries 1,800, just under where the two reserves now meet |
| The checker leaves a rewind unjudged if it differs inside covered updates | A wrong state there, which is counted as unchecked. Nor does it judge any rewind after a new era | Accepted. The check of the promises now judges both, since its game's positions do not depend on facts |
| The trial `world+commands` gives a server up after 1 s, not 15 | Nothing that the cluster does: repeats have the same keys, and every number is still checked | Accepted. But its rate is that of a backend with so short a time-out. With `AdminClient`'s default, a silent death holds a batch for 15 s |
| Promises: `attrition` needs one good look in 400 ms | A cluster whose shards flap | Accepted. T3 asks for protection by 10 s, and the looks end sooner than the old one began |
| Puck's seed 199 left the sweep, for a test that is expected to fail | Any other violation in that seed, while its message also names `WorldUntold` | Accepted as an open bug. The stricter judge exposed it, and the other 999 are judged in full |
| A generator that is 30 ms late sends all due inputs in one packet, which is in no list | Up to two packets fewer for each player after a hitch, so a little less load. Only the sending changed | Accepted. Compare builds only under one generator |

## As strict, or stricter

| Change | Why |
| --- | --- |
| Promises: lags of 500 ms and 2.4 s; `world+door-at-kill` at 500 ms; `world_untold`; the model's quorum; the test at 88% loss | Each demands more. The last is not enough: [the living game still pauses for 11 s](../../reports/promises/11-d8c65949.md) at that loss |
| Promises: its client ignores Notice 6 | The protocol allows it. The project's client takes them, and is judged |
| The toy game's dated facts; `add_absent_members` | Only the set-up changed. A new test covers members that were never up together |
| The suite `zones` | Players, faults and limits are the same. With TCP's window bounded, it no longer shows a database's copy filling a link |
| `rideTheFerry`; `clients.test.js`; `objection` | The ride is only longer, and the rest are additions or the same cases |
| `nobody_is_found_on_the_way_of_a_teleport…` | It now expects the player whose time leaps, as the guide says. It had asserted the bug |
| `a_forecast_outlasts_the_states…` | Its body moved to a function. The assertion is the same |
| `figures_outlast_a_server_and_a_view_server…` | Its view server was told only of a server that might be dead. The assertions are the same |
| `Lean::accepts_any`, which is in no list | Such a reply still needs the script's codes, digest, epoch and count of fillers. Any other goes to the full checker |

## The reader's own changes

These need another reader.

| Change to the check of the promises | Why |
| --- | --- |
| While a schedule copies the store's disk, the judge is told that the store is away | The copy freezes it, for a second on busy cores. Every other freeze of the store was declared. `world-old-store`, seed 29001, failed in one |
| Neighbours of a living game are found in the history by their step | Views date them by world time, so V1 had judged none of them |
| There are two view servers, four more players who watch, and sources of figures. The living game's table is of version 5 | For W3 and F1 to F4. The plain game's is still of version 3 |
