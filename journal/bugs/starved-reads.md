# `starved-reads`: some logins waited for as long as a storm lasted

Mended. The oldest reads of the player store now get half of its time.

## How it showed

After a storm of 10,000 logins a second, the lab read 324,000 players back by logging them in, 15,000 at a time. In one run of three, 544 of the first logins got neither a state nor a refusal for 15 s.
In all three, one read of 512 players through the API got no answer in time, and the lab then gave up the 318,000 behind it.

## Cause

The store answers a batch of reads only until their rows fill a page, which is about 100 Skyreach players. A batch had up to 1,024.
[The mend of `large-page`](large-page.md) put new reads ahead of those that were left over, and its comment said that these "still get their turn, because no more requests are taken while a batch's worth is left over".
That was wrong. Each answer made room for 100 new reads, which went first and filled the next page. So the same 900 reads of each server waited until the queue behind them was empty.
A client's repeats joined the read that was under way for its player, and so did not help. PostgreSQL meanwhile looked up ten rows for each that it sent, which kept the queue long.

## Wrong guesses

We suspected `login_backlog`, which drops a request without refusing it, and the client's back-off. But those drops are by chance, and the slowest client still asks twice a second, so 15 s would take forty in a row.
The clue was that the run ended only 17 s after the read-back began: all 544 were among its first logins, and no later one was as unlucky.

## Fix

| Order of reads | Why not, or why |
| --- | --- |
| Oldest first | A login would wait for a whole line of large players on a slow link, or for a restore |
| A queue for each kind of read | The lane cannot tell a large player from a small one until it has read it |
| **The two ends of the line in turn** | Chosen. A read waits at most twice as long as it would in order, and a lone new one waits for two batches |

A batch now asks for as many rows as would have filled the last answer.

In the same run, 5,000 new accounts waited up to 5 s just after an import. A newcomer's login waits until the store has it, and a shard wrote its players in the order in which they had come. It now writes first those for whom somebody waits.

## Tests

`no_read_waits_for_the_end_of_a_storm_that_outruns_the_store` and `a_newcomer_does_not_wait_until_the_store_has_taken_a_whole_backlog` both failed first.
