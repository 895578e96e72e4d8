# The fence: a player moves only on ground that an offer vouches for

**The problem.** A tester, a model, [passed three guards in four ways](../../reports/contact-cheats.md). Three of them had one cause: where an offer said nothing, the step took the ground to be empty.

| Cheat | What the offer did not cover |
| --- | --- |
| A burst of banked inputs | Anything beyond the reach of 12 m. A player with nobody within that had no offer at all |
| 34 friends on one spot | Anything beyond the 33 nearest bodies. The fence still left 100 mm of room, so that such a stack could part |
| A login | Everything, until the first offer |

## The rule

Every offer of a solid player has a fence, which lies inside the circle that was searched and outside every body that has no slot. A step moves the player only inside the fence of its latest offer. A player who is outside does not move along the ground at all.

`Fence::around` makes it and `Near::slide` applies it. `LEAST_ROOM_MM`, the exemption for a player who was over a reach from the offer's middle, and the test of whether a player had left in company are gone.

## Bursts

| Option | Verdict |
| --- | --- |
| Hold an input that would leave the searched ground until the next offer | No correction, but an input would wait for a view server |
| Tell games to choose a reach of 2.6 s of their speed | Nothing would enforce it, a teleport defeats it, and far more players would get full offers |
| A fence at the reach | An honest runner would stop 10.5 m into a failover, and for 0.45 s whenever view servers died |
| Far bodies in the spare slots | A loner's step would slide along eight bodies, and its client would draw them at guessed places |
| No offer for a player with nobody in sight | Free, but a respawn beside a guard would then have no fence |
| **Search to five reaches, and fence off what lies beyond one** | A loner gets four small offers a second, and a fence 54.7 m away where nobody stands |

A loner's offers are not repeated, since its client predicts the same by any of them.

An owner dated each offer at the world's present, so a player who had banked more than an offer's life had steps between two offers with no fence. A date is now never later than the end of the offer before it.

That left two ways past the *last* offer's end. In slowed time, the world time of a player who withholds its inputs jumps at its next step, by over 150 ticks. And after a failover of over 1.5 s, its inputs can reach the new owner before any offer does.
The owner now logs the last offer again just before such a step, if it has had an offer or taken over within the last second. A fence that outlived its offer would have needed no entry, but every replay and the checker would have had to know when it ended.

Beyond the reach, the search gives up after 256 hidden players, and the fence then stands at the reach. Otherwise a world of instances would have searched 25 times the area. With a view's budget of over 1,000, its rounds took 3.3 times as long as before.

## Stacks

With no least room, 34 players on one spot would have had a fence of no size for ever, and a spawn point is such a spot. So a search that has its 33 within one and a half cores goes on to take everybody within that distance. The fence then has 328 mm of room wherever nobody stands. The price is quadratic in the size of a stack.

## Logins

| Option | Verdict |
| --- | --- |
| A fence of one core's room | Each login would gain that much, and a game with no run-up would still be corrected |
| No room, and nothing else | A client on a short link would be corrected at every login |
| **No room, and the first state waits for the first offer** | A login takes up to one round of the feed longer, or 300 ms if no offer comes. No input waits |

The first offer replaces the login's fence if no step has gone by that. With a date of its own it would have come one tick late, and that tick would have been marked.

## Two holes that nobody had tried

Both were found by trying to prove the rule.

- **Sliding along the outside.** A player who was beyond a side could go no further out, but could move along it, and so through the body that had made it. A burst between a read and its offer gets a player there. Now it does not move. Any tolerance could be gained again at each offer, so the room is rounded down exactly.
- **Two shapes.** A core is a circle and a side keeps an octagon, and each only forbade going deeper. Friends who swap a guard in and out of the slots let a cheat slide along each in turn, 8% closer each time. A body with a slot now keeps the octagon too.
  Closing the two neighbouring sides of an overlapped body would also have worked, but nobody on the edge of a round heap could then have left it.

## Climbing over

A rider's move does not slide, and the game could see only the bodies in the slots. `Near::is_clear` also asks that both ends lie inside the fence of the offer that the client has seen. That is convex, so no body without a slot is between them, and the client predicts the answer.

## What each part stops

Each part was switched off alone. The simulator's figures are of `sim --contact cheats --seeds 0..24`, where a seed draws one of three cheats.

| Without | Result |
| --- | --- |
| The fence on far bodies | A sprinter passed in 5 seeds |
| The whole search of a stack | A cheat passed in 8 seeds, and on real servers |
| The login's fence | A newcomer passed in 5 seeds, and 2 of 8 on real servers |
| The wait for the first offer | An honest player with no lag was corrected 4 times at its login |
| Holding a player who is outside | A teleported cheat passed on real servers. With only the way outwards blocked, a random walk got inside the 500 mm that is kept from a guard |
| The octagon of a body with a slot | That walk got inside them too |
| Logging an offer again | 43 steps had no fence after a failover of 1.7 s. In slowed time, the first step after a jump had none |

With all of them, none of 394 charges passed in 100 seeds. In `sim --contact wall --seeds 0..60`, 3 of 297 charges by cheats had passed during faults, and now none does. [The manual](../../docs/reference/performance.md#contact) has the trials on real servers.

The first version had a bug that 3 of 300 further seeds of `yard` found. After a quick second login, the owner repeated the login's fence to the client, and then replaced it under the same date.

## The price

Corrections hardly changed: 1.25 a second in `yard` before and after (120 seeds), 0.56 and then 0.51 in `wall` (60), and 0.20 and then 0.22 in `gate` (4), whose overlap at p99 fell from 290 to 241 mm.

A view server pays for the wider search. These are `offer_cost`'s medians for all four threads together, in ms, from two runs of each dev build in turn on shared cores.

| Players | Before | After | Bytes an offer |
| --- | --- | --- | --- |
| 10,000 in a square of 100 m | 93, 102 | 106, 102 | 212 and 212 |
| 10,000 in 1 km | 30, 31 | 96, 88 | 119 and 149 |
| 50,000 in 5 km | 71, 80 | 211, 213 | 60 and 91 |
| 10,000 in 100 m, in 100 instances | 104, 102 | 158, 134 | 110 and 113 |
| 1,000 in 1 m | 11, 11 | 20, 20 | 207 and 202 |

So a thin crowd now costs up to what a dense one does, which is three times what it did. Not built: searching beyond the reach only at every fifth round, and moving that fence along with the player in between. It would have to count the bodies that leave the reach meanwhile.
An owner also logs four offers a second for each solid loner. That was not timed.

## What has no sound rule

A player who logs in where a wall has since formed could as well have left on its far side. The engine does not know which side is the game's inside. [The manual](../../docs/build/contact.md#limits) has this and the other limits.
