# Storms

## Returning players

Five crowds played in turn within a minute, and four of them then came back together. Admission let every returning player in. Workers whose limits summed to 5,500 took 15,500, and those who had played throughout paused for 13 to 15 s.

| Bound | Why not, or why |
| --- | --- |
| None while the level is low, and refuse at level 2 | In a shortage of CPU or network, a player who lost its connection could never come back. Not built |
| The measured capacity | An overloaded worker measures its capacity as just the sessions that it has, so this is the same. Not built |
| The capacity plus what a worker takes on trust | Built first. A worker with room for 20 costly players took 37 |
| **The greater of the two, and no overload lowers it** | Chosen |

## Those who have left

Nobody was timed out while fillers were held, and an overload holds them. So the fillers of vanished players kept the overload going.

We first let only a pause or a stall of over a second excuse a silence. `a_hold_on_fillers_that_never_ends_loses_no_time` failed, and was right: a worker that is behind and hears nobody may be the deaf one.
A silent client is now timed out in an overload if its shard has been served for a second, and its worker hears some other player.
