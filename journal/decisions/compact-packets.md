# Compact packets, and half a digest a step

## The problem, and how we knew

Bytes limit a fleet before its servers' cores do, and are most of a studio's bill. Counted inside servers of `5205a21d`, an input of Skyreach moved 87 bytes at a round trip of zero and 109 at 100 ms with 1% loss, beside 8 of bundles' framing.
The input holds 2.5 bytes of information, and its reply 3.4. The aim was 0.65 of those totals, with 16-byte tags on Inputs, replies that carry the state, and no step unchecked.

## Results

**The aim is met at 100 ms, and missed at a round trip of zero.** Each row is one minute of 1,500 bundled players on three servers of one worker, logins included, with `--set gather_us=500 --bundle-wait-us 1000`, which is the old pace of passes.
Old and new ran side by side on four busy cores, once each, and the new one was a dev build. So many replies were late, most of all at 100 ms, which makes entries longer and leaves the new build slightly fewer packets than inputs.
Three shards give entries as long as a full server's.

| Bytes for an input, without bundles' framing | Up | Down | Followers | All | Against `5205a21d` | Disks |
| --- | --- | --- | --- | --- | --- | --- |
| Zero, three shards: `5205a21d` | 29.2 | 32.6 | 22.5 | 84.3 | | 24.2 |
| Now | 23.6 | 15.5 | 17.8 | 56.9 | **0.675** | 27.4 |
| 100 ms and 1% loss, three shards: `5205a21d` | 45.6 | 32.3 | 20.6 | 98.5 | | 26.0 |
| Now | 30.8 | 16.1 | 16.7 | 63.6 | **0.646** | 26.8 |
| Zero, 256 shards: `5205a21d` | 29.2 | 32.6 | 36.8 | 98.6 | | 30.1 |
| Now | 24.2 | 15.7 | 30.1 | 70.0 | **0.71** | 33.0 |
| 100 ms and 1% loss, 256 shards: `5205a21d` | 44.9 | 31.7 | 27.3 | 103.9 | | 27.2 |
| Now | 30.2 | 15.9 | 21.7 | 67.8 | **0.65** | 28.5 |

| By part, at a round trip of zero | `5205a21d` | Now |
| --- | --- | --- |
| Up: tag, header, input | 16 + 7 + 6 | 16 + 5 + 3 |
| Down: tag, header, digest, code | 16 + 4 + 4 + 8.3 | 8 + 2 + 0.25 + 5.0 |
| Followers: inputs in an entry | 7.0 | 2.7, and 70 |
| Inputs and slots | 7.9 | 9.5, and 7.6 |
| Digests | 8.0 | 4.0, and 3.9 |
| States | 3.3 | 3.4 |
| Entries' heads, and other entries | 0.65 | 2.1, and 0.5 |
| Appends and acks | 3.9 | 8.8, and 0.4 |
| Datagrams' headers and tags, and gossip | 1.5 | 2.3, and 1.9 |

The old column and the followers' parts were counted inside servers. The players' new parts follow from the formats and the codes' measured mean. Bundles still add about 4 bytes each way.
What stands in the way is the Input's tag, which is 28% of what is left, and the 4 bytes of digests: with 8 bits a step the first row would be 0.65.

Poor links lose as many inputs as before. In `home-networks`, with 300 players, the old build lost 10,993 and 15,724 of 1.15 million with the seeds 100 and 102, and the new one 10,918 and 15,737. In `lossy` the old lost 0, 0 and 4, and the new none.

## Inputs as differences

| Option | Bytes for one input of Skyreach | |
| --- | --- | --- |
| Whole, and repeats with masks | 6, and 4.6 for a repeat | It stays for larger inputs, and for any doubt |
| Two bits of class for each byte | 4.2, on paper | |
| Widths in every packet | 4.9, on paper | |
| The game's code guesses the input, as it does the state | 4, on paper | The owner would run the game's code on every repeat |
| **Each byte's low bits, at widths that the client declares once** | **3** | A change that does not fit sends the whole packet the old way |

We expected the owner to need a history of inputs. It needs only the last that it stepped: it skips the rows up to its own tick unread, and expands the next near that input. So a lost packet harms no later one.

The danger is an owner that expands a row near another input than the client meant, and so invents one (S6). It keeps the tick with that input, so a filler, a new connection or a new owner leaves it with none, and it then steps nothing and complains.
That costs a round trip, so a client sends rows only while its newest reply shows that no filler is near. A client that sends two inputs for one tick has itself to blame; the lab's cheats send no rows.

On a path where over four inputs wait, each now goes three times, not four. Three lost in a row is what the owner already calls a burst, after which the client repeats everything.

**That was taken back.** The first such burst costs a round trip, and on a long path the owner's grace ends before the repeat arrives. We ran 700 players on seven kinds of link for 40 s, with release builds, once each. A compiler shared the cores, and made the second run much later than the first, so not all of the difference need be the copies'.

| Inputs lost, of about 375,000 | `5205a21d`: four copies | `c917e6fb`: three |
| --- | --- | --- |
| 100 ms: 1% loss, 5%, and 5% in bursts of four | 0, 0, 0 | 0, 0, 0 |
| 250 ms: 3% loss, and 1% in bursts of two | 0, 0 | 6, 0 |
| 400 ms: the same | 16, 0 | 38, 16 |

The rule is `5205a21d`'s again. By the rows' size, that costs about 3 bytes an input on a path of over 40 ms. Three copies up to 150 ms alone would have kept those, but each such burst would still stop the player's confirmations for a round trip.

**What we missed.** A challenge to a new address has 27 bytes, and the owner never sends a stranger more than it got. A compact Input has 24, so a change of port went unanswered, and `reconnects_and_new_ports_cost_nothing` fell to 98.2% on time. Two packets now pay for one challenge.

## A short tag for replies

AEGIS is specified with tags of 16 and 32 bytes only. So the smallest replies changed their cipher: AES-128-CCM has a tag of 8 in RFC 3610 and RFC 6655. Appendix B.3 of RFC 9147, which we read in the working group's draft, allows 2⁷ failures a key for odds of 2⁻⁵⁷, and warns that such a limit invites a denial of service.
Here the limit costs only bytes: the client demands full tags, and plays on. The key is derived for this cipher alone. No cryptographer has reviewed this.

CCM is slow on long bodies, since each block waits for the last, so only bodies of one block have it. One of those takes 50 rounds of AES with its key schedule, and AEGIS 152. Our code for x86-64 is held against the `ccm` crate by a test, and the fuzzer encrypts with that crate as the protocol's page says.
OCB has a short tag too, but needs as many blocks and is harder to write for a client. GCM-SST is still a draft.

## No echo, and few digests in replies

`Coder::echo` takes a field from the input, which the client has. One bit says whether a code does so, so a filler's code and those for a client that does not predict stand alone.
The record still shows which inputs were applied, as it always did: by the tick, the marks and the count of fillers, which is in the nonce. A client that may have sent rivals gets codes with their echo, and a digest every time.
One thing is weaker. A field that only echoes the input, and that no later state depends on, is now checked against the server's own only on a step that has a digest.

| Skyreach's step code, over a minute of 300 bots | Bytes |
| --- | --- |
| Before, in servers | 8.3 |
| Without the echo | 6.2 |
| With widths of their own for sliding and falling | 5.0 |

A digest in a reply had two jobs. **Each step is still checked:**

- It caught a client whose extrapolation only has the server's fingerprint. A client now adopts codes without a digest only if they give exactly the state that its own step predicted. The game's step and its extrapolation are two derivations of one state. If they differ, it adopts nothing, and asks for a digest.
- It let a client fill a gap from its prediction. Without one it now waits, for three ticks at most. At a round trip under a tick the very next reply has one, since the client's packet confirmed nothing new.

We thought of putting the digest into the associated data, where it would cost nothing. But a reply would then open only for a client that had predicted it, which is a digest reply in all but name.

## Half a digest in the log

**This was taken back,** since it made S10 weaker: see [the whole digest again](checked-replays.md#half-a-digest-and-the-whole-one-again). The figures above for followers and disks are with halves.

Any entry may be the last that a successor finds, so [every step needs a check](checked-replays.md), and it must say whose state is wrong.

| Option | Bytes to two followers | Why not |
| --- | --- | --- |
| 32 bits a step | 8 | |
| Every sixteenth step's, and a sum for each entry | 1.6 at seven inputs an entry, and 8.5 at one; on paper | One wrong player fails all of its entry, who would be quarantined with it (S12). Checking a sum needs the other members' digests at that step, which a logged state has made a follower forget |
| 8 bits a step, with the last four checked | 2 | A replay that goes wrong in its very last step would pass once in 256 |
| **16 bits a step, with the last two checked** | **4** | |

A follower keeps the low halves of a session's last two digests, and a replay must match both. So a replay that goes wrong in any step but the last still passes once in 2³², and **one that goes wrong only in the very last passes once in 65,536.** That is the price, and we once refused it.
About one wrong replay in 250 begins in its last step, so one in 16 million passes. Several steps of a slot in one entry have the whole digest, as have fillers. A state that a peer sends must now have the right tick and its own whole digest, beside the half in the log.

Disks used to drop the digests that a write's later steps made needless. That took a second reading of the log on every replica, 2% of a server's time, and is gone. So disks write about a tenth more. Earlier builds' thinned logs still load.

An append and an ack each lost a byte. That moved a seed of one test into a known false alarm, in which heavy noise passes for a limit. The alarm now also needs three datagrams that followed no loss: 1 seed of 400 raised it before, and none does.

## Fuzzing

In 130 s each, the new target `compact` made 4.9 million runs, `players` 5,500 and `peers` 7,200, and found nothing. `client` found that its own assertion forbade what the client documents: a new connection to an emptied cluster goes back, and tells the game. It now allows just that.

## Not built

| Idea | Would save | Why not |
| --- | --- | --- |
| Labels of 2 bytes, for a parcel as long as the last | 1.7 | Only for connection IDs under 2¹⁵, so not on a large relay |
| A relay that strips the shard and the slot | 3 | It would need state for each player that both ends agree on |
| Acks and appends that refer to earlier datagrams | 2.7 at seven inputs an entry | On a full server an entry has dozens, and they cost next to nothing. A wrong reference would commit what nobody holds |
| States logged as differences from the last | 1.5 | The leader would keep a second copy of every state |
