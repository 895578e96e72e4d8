# `steps-before-first-facts`: after a restart of all, players stepped without facts

Mended. It broke W1: a player who entered a fact's region lacked it, and one who knew a deleted fact kept it.

## Cause

If every server restarts during a change of facts, each holds back the whole log [until shard 0 has confirmed it](../decisions/confirmed-facts.md#the-first-facts-after-a-restart). A worker with no facts waited 1 s for them, and then served. So a shard that was served over a second before shard 0 had none.

By reading, there were two more ways in. A shard whose players had never stepped with facts did not wait at all. And the second was counted from the takeover, so it could be over before a store that was away came back.

## The mend

A worker serves no player until its server has given it facts. It still leads, so shard 0 can confirm the change.
The server ends that wait without facts only when it has found that the store has lost some. Only an operator can end that, and players then keep what they know, as the guide says.

A longer patience would only have moved the limit. Two other cures are in the decision above, and both change how the store keeps facts.

## What it costs

- If every server restarts during a change, and shard 0 then stalls, no shard is served until that stall ends.
- A server that has just started, and reaches neither the store nor any peer's API, serves nobody. If another has the facts, it [gives its shards away](factless-server-takes-shards.md).

## Tests

`after_a_stop_of_everything_shard_0_answers_for_the_head_before_its_players_step`, in `facts_order.rs`, now withholds the facts for 3 s.
In the story `blackout`, a restarted server now gets its first facts up to 4 s late. With no wait for them, 3 of 16 seeds of Puck break W1.
