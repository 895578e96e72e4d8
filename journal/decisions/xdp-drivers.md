# AF_XDP on real drivers

AF_XDP had run only on veth. Under QEMU, with Debian's kernels and their own drivers, it failed in four ways. No physical card has been tried.

| Script | Before | After |
| --- | --- | --- |
| `zero-copy-deafens-host` (virtio-net) | The server did not start, and 0 of 3 pings were answered | It starts, and 3 of 3 |
| The same card, with a relay stopped by SIGSTOP under a flood | 0 of 3 pings | 3 of 3 |
| `xdp-on-a-bond` | Ready, and 0 of 4 played | Refused, with the members' names. With a member named, 4 of 4 |
| `xdp-on-a-vlan` (vmxnet3) | Ready, and 0 of 4 | 4 of 4, with replies through the kernel |
| `xdp-behind-a-balancer` (namespaces) | Ready, and 0 of 4 | 4 of 4 |

## A process that does not read

In zero-copy mode the card receives everything into our frames. The receive ring had room for all of them, so they all ended there.

| Option | |
| --- | --- |
| Attach last | It mends the start, and no other stall. And attaching can fail, which must come before registering |
| A thread that empties neglected queues, as memif has | It stops with the process, and a full server's frames last 13 ms |
| A lease in a BPF map, after which the program passes everything | The frames are gone before any safe lease ends |
| **More frames than the receive ring holds** | Chosen. The kernel drops what finds the ring full, and reuses the frame |

The spare frames are the card's ring, by `ethtool`, and four batches. Copy mode has none, so its figures stand. By ice's source, they also end its endless polling for want of frames.
`need_wakeup` stays off on purpose: with it, ice stops its pass at a full ring and waits for us.

## The next hop

Replies went to the Ethernet address that the input came from. That is wrong behind a balancer, and a frame does not show a tag that the card has taken off.

| Option | |
| --- | --- |
| `bpf_fib_lookup` in the program | As far as we know it needs forwarding to be on, and it costs every frame. Not built |
| Ask the kernel for each new peer | A takeover or a flood would make thousands of calls on a worker, and the answers go stale. Not built |
| Copy the main table | It misses rules, which a second card usually has. Not built |
| **Ask once for each range of addresses** | Chosen. Every rule, route and neighbour cuts the ranges, and the kernel decides each. A reply costs a binary search of a few entries |

Following the kernel everywhere would have broken a card that has an address and no routes, as the lab's relays have. That case still answers the way the frame came.
So a balancer still gets the replies if the shared address is on the card, and the router is behind another.

Netlink is read by hand, in some 200 lines of safe code, for six requests. We did not try `netlink-packet-route`.

## Bonds

Attaching to every member would keep replies direct. But a backup member must not send, and members come and go, so we would be rewriting the bond. It is refused instead.

## Knowing that the path works

A probe through the router would prove the most, but a router that ignores it would condemn a good server, and we have no cloud to try it on. So the program counts what it redirects, and a thread compares that with what reaches the sockets.
On a bond that gained its members after the start, the relay was unready, with the reason, once players had tried it. The check of sending has been tested only as logic.
Neither says anything before a player has tried, nor sees beyond the card. There the carried players are still the only sign.

## Giving up the players

A down path takes the condition `cut_off_from_players`, but not through the policy for outliers. That lets only half of the servers step aside, for 30 s, because its evidence may be a cheat's. This evidence is the server's own.

The first version stopped a new cluster of three from being founded while one link was down, since founding waits for fit servers. A server now steps aside only once every shard has had a leader.
