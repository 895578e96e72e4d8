# A fifth check of the replaced tests

A reader who wrote none of the changes from `bf0075e` to `71e37a3` went through every test and check that they changed. Four had become laxer, or were laxer than those of `087c4b6`. All four are mended.

## The checker

A million random histories went to the checker of `087c4b6` and to ours. Of those that the old one rejects, 6,185 passed ours.
[The author's sorting](../decisions/told-imports.md) called 6,103 of them the old checker's false alarm. **But 1,837 of the 6,185 were wrong.**
In 971 a command was applied twice, which breaks S10. In 866 only the list had it twice.

The checker now rejects a list that has a key twice. It also rejects a command in an era whose first state can be replayed with that command and not without it, whatever the list says.
That raised no false alarm in 1,500 seeds of disasters, restores and needless losses. We read the shortest histories of each kind among the 4,348 that still pass.

| Kind | Could a right server give it? |
| --- | --- |
| A new era applies, at its first step, a command that the last left pending | Yes |
| It applies the command at a later step | Yes, if a retry was on its way. The checker is not told of retries |
| It applies the command again, and began from a copy without it | Yes |
| A state is spoiled, and a teleport wipes that out before anyone sees it | Yes. The record is the same as a right one |
| A receipt moves on by a tick after an import was asked for, or is of a copy that can be rebuilt | Yes |

The change to S7 is sound for the reply that it judges. By our reading, one gap is left: if a delayed reply later shows which of two payloads that end alike was applied, the bound is not tightened again.

## Inputs dropped across a throttle

We played the lab's clients against real workers, with a throttle that did only what we planted on the path. Each pair is the inputs counted against T6, and those reported apart.

| Link, and what the throttle did | Before | Now |
| --- | --- | --- |
| Mobile, nothing | 0 and 52 | 0 and 52 |
| Mobile, 90 ms of delay | 9 and 197 | 151 and 55 |
| Bursts of about three packets, 450 ms of loss every 4 s | 1,137 and 1,057 | 2,147 and 47 |
| The same link, with delay in place of the loss | 1,261 and 888 | 2,101 and 48 |

The first row shows that the old count was wrong: it would have failed a throttle that did nothing. But **its replacement excused drops that the throttle had caused**.
Any three lost packets excused half a second. It took a throttle to act only by delay, though a narrow link also loses packets, and it overlooked any delay under 100 ms.

Now a burst must last over 250 ms with a round trip. A player also feels the throttle if a datagram goes unanswered for 100 ms, or if every input is late for that long.
The last two rows show what is left: about 2% of those drops are still reported apart, though that link loses no input by itself.
The `throttle-*-homes` scenarios have not been run with this count, and may fail it.

## The other changes

| Change | Verdict |
| --- | --- |
| `complaining_of_each_server_in_turn_leaves_one_fit` | **Laxer.** It passed with the rules that it is for taken out. It now also has cheats who play, and fails without those rules |
| The client's fuzzer allowed twice the limit | **Laxer.** It now also counts the played inputs that wait, against the limit itself |
| Seeds 5113 and 1265 became direct tests | As strict. Each fails with its bug planted |
| The tests that follow the limit of 235 inputs, and those of `repeats.rs` | As strict, for the new design |
| `a_client_overtaken_by_fillers_gets_ahead_again`, and the checker's own tests | As strict, or stricter |

No test of `cheats.rs` fails when only the `is_last` rule of `ejection.rs` is taken out.

## Two later commits

Another reader, who wrote neither, checked these.

| Change | Verdict |
| --- | --- |
| `one_silent_server_or_any_number…`, in `0038c8e` | Stricter for safety, and **laxer for service, on purpose**: two retired servers of four now end the lease if etcd is down. The old demand was the breach of S1. A quorum of one more or one fewer fails the new tests |
| `a_loss_keeps_the_best_running_copy…`, in `0038c8e` | As strict. It keeps every assertion, and adds the refusal. Two other tests still salvage without the flag |
| The client's fuzzer, in `2f6fae9` | As strict. The same token is built from the same byte, and no assertion changed |

A third reader checked the two rules that [four seeds](../decisions/four-seeds.md) changed.

| Change | Verdict |
| --- | --- |
| A stranger gets only the first copy of a datagram, in `06345a4` | As strict. Every datagram that a server sends and the network delivers still counts once |
| The search for a salvaged copy tries the applied payloads too, in `5ddd2c3` | As strict. It accepts only a state that a replay of sent payloads gives in every byte |
