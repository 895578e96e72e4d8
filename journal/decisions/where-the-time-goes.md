# Where the time goes, at 200,000 players

## The question

At `5205a21d`, 200,000 players on 20 shared VMs were 74.6% on time, while the floor had 98.75% and the workers slept for 44% of their time. The servers' counters could not say which cause had which share.
One machine cannot say it either: it has no tunnel, no neighbours on other hosts, and room for a third of the players.

1. Which stages make up the typical input on a fleet, and which causes make the late ones?
2. One earlier run's lateness had a period of 2 s. Does it show here, and in the floor too, which has none of our timers?

The smallest fleet for that is 20 servers, 20 machines of load, three for etcd and one to spare: `plans/where-the-time-goes.toml`.
