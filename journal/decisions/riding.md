# Riding

**The problem.** In the model of contact, a rider whose steps followed its mount's body strayed 63, 120 and 271 cm from a weaving mount, at round trips of 20, 100 and 250 ms.
No step can do better: the mount's inputs reach it a round trip late. So the rider is saved in one place, and shown in another.

## Where the seat travels

| Option | Verdict |
| --- | --- |
| A field of its own in presences and sightings | Not built. Every baseline of every game would grow by 16 bytes, and the protocol would change |
| The game reads a seat out of its own outfit, and gives the offset for a mount's appearance | Not built. Rewinds would run the game's code, on threads that no watchdog guards |
| **The engine keeps it in the outfit's last 15 bytes, and the game says where the heading is** | No format changes. It is sent only when it changes, and placing a rider needs only data. A game with riding has 9 bytes of outfit left |

The price is that a hidden mount's ID shows in its rider's outfit. Its position does not.

## Where a rider lands

| Option | Verdict |
| --- | --- |
| The step follows the mount's dead-reckoned body | Not built. When a wall of players stops the mount, the guess goes on for up to 450 ms, and the rider could get off beyond the wall |
| The backend teleports the rider as it gets off | Every dismount is then a correction. A game can still do it |
| **The step goes to the mount's saved position** | Always a place where the mount has been. It moves in jumps, which nobody sees, and trailed by up to 2.0 m at 10 m/s and 100 ms |

A first draft of Hockey offered a rider only its mount. One that got off would then have had no bodies for a round trip, and could have run through a wall. Riders are now offered everybody, and are offered to nobody.
The draft also let a player climb on across 1.5 m, which is over a guard's head.

## Chains, rings and lost mounts

Two steps on two servers cannot agree, so the engine cannot prevent a ring, or two riders in one seat. It only has to show them sanely, and the same way everywhere.
`Riding::carry` is that one rule, for clients and rewinds: three mounts at most, each within 30 m of its rider's own position. Otherwise the player is at its own position.
The leash is far longer than the usual 2 m because a rider's position stands still while a view server's tiles change hands, which is about 9 m at 10 m/s.

## Rewinds

A first design searched a circle that was wider by the furthest that a rider can be from its seat. With three leashes and three seats that is 375 m, or every rider of the tile for every shot.
The seat is close to the carrier, though. So a rewind widens its circle only by the longest seat that the history holds, and looks up who rides those whom it finds. A history with no rider takes the old path.

The judge shares no arithmetic with that: it places everybody from a rewind without riding, in floating point. The simulator runs it for every rewind of a game with riding.

## On real processes

`cargo nextest run -p hockey-bin` has a mount weave at 10 m/s, with round trips of 100 ms and 1% loss. In 4 s, the rider had no correction, and all three clients drew it within 1.3 mm of its seat.
That figure is only rounding, since each client draws the rider from the mount that it draws. Ten rewinds of 10 cm around where a third player had drawn the rider all found it.

## In views

At first a mount took its rider's rank within `--nearest`, and so could push out a player whom a view promises. Mounts now come on top, up to a third as many again, which the handles and the memory of a client still cover.
The simulator's story `riding` has a third of a crowd ride on others, in chains and rings, while view servers fail.
