# `newly-solid-unfenced`: a player who has just become solid runs through guards

Open. It needs a game whose `body` is sometimes `None`, and no friends. C1 names it as an exception.

## How it shows

A player who is not solid is 3 m from the guards. It becomes solid, spends 40 banked ticks at 10 m/s, and ends 1 m beyond them. One who was solid all along is stopped.

That was shown with a view server's offers and the engine's step in a small game, and not on real servers.
It gains nothing where a player could have passed while it was not solid, as a glider can in solid Skyreach. It matters where such a player cannot move, as when it is dead.

## The cause

An offer for a player who is not solid has no bodies and no fence. The next one is made only after a view server has read a solid state, and banked steps come sooner.

## What might mend it

The owner could shut the fence at the step that makes a player solid, as it does at a login. An honest glider would then be stopped at each landing. Or players who are not solid could get offers too, at their usual cost. Neither was tried.

## Test

`guards_stop_the_burst_of_a_cheat_who_has_just_become_solid`, in `testing/sim/tests/gaps_in_walls.rs`.
