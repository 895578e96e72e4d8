# Long links

## The problem, and how we knew

Over a clean link with a round trip of 400 to 450 ms, a player lost 11 to 14% of its first ten seconds of inputs (6 runs of 6, against `34221ac`). It began when [time was made to run from the login](stopped-time.md).

There were two causes. A player starts with 150 ms of credit, and fillers begin at 500 ms, so its first input had only 350 ms to arrive. And a client that found fillers in place of its inputs leapt ahead by
the credit that the reply showed, which was a round trip too little. Its next inputs were late again, and it lost them again.

## Options

| Option | Why not |
| --- | --- |
| Start the player's time later, by the handshake's round trip, up to 300 ms | It passed the trial 5 times of 5. But a cheat can lengthen its handshake, and would buy 150 ms more than the grace at each login |
| Take the round trip off the head start | The server's measure includes waits for the store and for room. A player next door would start with no credit, and be late |
| Give nobody a head start, and let the client wait | Every login would take 150 ms longer |
| **Count the grace from the login, and let the client lead by its round trip** | Chosen. Nobody gets more than the grace, and the server measures nothing |

At 200, 300, 350, 400 and 450 ms no input is now lost, and none is corrected. Beyond 500 ms the first few are, since they cannot arrive within the grace.
