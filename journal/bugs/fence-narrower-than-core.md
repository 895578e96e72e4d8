# `fence-narrower-than-core`: friends get a player through a wall whose guards are over 1 m apart

Open. It needs as many friends as an offer has slots, and no modified client.

## How it shows

In Hockey, two braced guards stand 1,100 mm apart in a doorway. They stop a lone skater 582 mm short of their line, whatever it names.
Nine skaters climb onto one mount, which walks up to the gap. They get off and brace, all on one spot. The mount then skates through.

[That was on real servers](../../reports/contact-cheats.md#what-broke), with unmodified clients. Guards who stand 960 mm apart held.

## The cause

The friends are nearer than the guards, and take all eight slots. A body with no slot blocks only through the fence, which keeps five sixths of `core_mm` from it (`margin_mm` in `game/src/contact/fence.rs`).
So a guard is 800 mm wide when it is seen, 600 mm when it only has a slot, and 500 mm when it has none. A gap that is shut by the first two is open at the third.

## What might mend it

Slots could go to bodies in different directions, so that a stack takes only one. A margin of a whole core would shut gaps of up to 1,200 mm, and would correct more honest players in crowds. Neither was tried.

## Test

`guards_who_stand_1100_mm_apart_stop_a_cheat_whose_friends_fill_its_slots`, in `testing/sim/tests/gaps_in_walls.rs`.
