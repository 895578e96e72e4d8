# A fifteenth check of the replaced tests

A reader who wrote none of them read the tests that changed with [`just-left`](../bugs/just-left.md), [`only-visit`](../bugs/only-visit.md) and [`etcd-given-up`](../bugs/etcd-given-up.md), and ran them. Two were laxer, and what they had lost is tested again.

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| Two crashes after a player has left | Only its set-up, which needed a read to say "offline" at once | Stricter: also after half a second, and from the first answer that says "offline" |
| A player who leaves while the store is away | The same | **It was not.** The store had half a second to take the player before the replicas were lost. The old assertion is back, and is expected to fail. So that bug is only partly mended |
| An empty etcd is given up only once somebody fills it | Yes. It asked for the bug | **It was not.** It filled etcd with another key, and one that was filled with the same keys [was believed](../bugs/etcd-given-up.md#the-attack). A new test covers that |
| An etcd that came up empty is used again | No | Stricter. It shows that the empty one was seen, refused and left empty |
| `damage.rs` finds its row by the player's ID | No | Yes. It is the same row |
| `deletion.rs` looks at the deleted player's row alone | It passed on an empty store | Stricter: the tombstone must be there |
| Four in `store.rs` allow for the rows of first logins | No | Yes. Two count those rows exactly, and two compare whole rows with what they were |
| In `an_old_copy_of_the_store_…`, two players log in before the copy | No | Yes, with the same assertions. A first login after the copy would now make its shard `behind`, which is a recorded cost |
| The refusal of a server on an empty coordinator | No | Stricter |
| `no_filler_is_made_while_…` starts at a fixed phase | No | Yes: see below |

## The phases of the hold on fillers

After a backlog of 0.7 s, the first filler comes after 1.25 to 1.33 s, by the phase, and the test allows 1.3 s. The hold itself is over by then. What varies is when the controller's level, which falls once in 100 ms, stops slowing sessions down.

No promise has that 1.3 s, and no phase shows a bug. None makes a filler during the backlog or in the second after it. A session trails by about 2 s, and by 2.2 s after backlogs of 1.5 and 2 s, where S11 allows 2.4.
`fillers_wait_for_a_second_after_a_backlog_and_keep_s11_whenever_it_begins` now checks all ten phases.

## The proof of `unrecorded-write`

It is sound for the loss of every disk while the coordinator is away, but [the bug is wider than that](../bugs/unrecorded-write.md#the-attack).
