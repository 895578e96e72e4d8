# Breaking real servers from outside

The server has no test switches, so a trial must make every fault with what the operating system offers. It must also run for a user who
is not root, and beside other trials. The figures are from one shared 32-core VM that was busy with other work.

## Where a trial runs

| Option | Verdict |
| --- | --- |
| Free ports on the machine's loopback | A packet filter would be the machine's, need root, and outlive a lab that was killed. Kept only as the fallback. |
| A namespace for each server, joined by veth | The most lifelike, but every packet would cross a bridge, and `floor` would no longer be a plain socket echo. Not built for sockets. |
| One unnamed namespace for the trial, an address for each server | Chosen. The lab starts itself again under `unshare`; the kernel removes it all when the last process ends. It works in a user namespace. |

The price: TCP over loopback always comes from 127.0.0.1, so a filter cannot see whose connection to etcd it is. Each server therefore dials etcd
at an address of its own. That does not work between etcd's members, so a member that is cut off is frozen instead.

## A kill must give no warning

After a plain `SIGKILL` the kernel closes the process's connections and answers "port closed". A dead machine does neither. So the lab freezes the server,
installs a filter, and then kills it; the freeze fixes the moment, whatever `nft` takes.

That caught a mistake of our own at once. A test sent 60 commands around a kill, and 57 were confirmed. The other three had gone down open connections to the dead server,
and were waiting out a 15 s time-out. A backend needs a short time-out and the same idempotency key; the lab now gives up after 1 s. Ten runs of ten then passed.

## Faults that passed without biting

A passing fault test proves little until the server's log shows that the fault arrived. We read the logs for the disk faults, the clock and several partitions.
The first `damaged` disk overwrote spots in *every* file, so it always hit the small identity file, and the server gave up on the disk before it read one record.
Damage is now drawn evenly over all the bytes in use.

The rolling restart passed too, but its last server owned no session when it was stopped. Workers weighed an empty shard the same as a session, so with 60 sessions on 128 shards
the busiest server ended at 1.93 and 1.67 times the mean in two runs (1.10 with 1,000 sessions). A session now weighs 16 empty shards.

## What `capacity` counts

Searching without a kill and then checking the winner with one would be quicker, and would nearly always fail: three servers must carry what four did.
So every probe has the kill. `surefoot-lab trial testing/lab/src/capacity.toml --servers 4 --workers 1` on 12 cores, one run each:

| Sessions | On time | p99 | Worst pause | Inputs that left over 2 ms late |
| --- | --- | --- | --- | --- |
| 3,200 | 99.999% | 7.9 ms | 311 ms | 0.6% |
| 4,800 (under `perf`, and the machine's other cores overloaded) | 48% | 332 ms | 339 ms | 3.6% |

In the second run each of 8 generator threads, with 600 sessions, used 0.33 to 0.48 of a core: about 7 µs an input, half of it in the kernel.
So the generators need about as many cores as the servers.

On cores shared with compilers, one search saw 1,600 sessions hold with 99.98% on time, and a minute later fail with 2%. That is why the answer must hold twice,
and why each probe prints how late its own inputs left.
