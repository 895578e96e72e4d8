# `doubt-frees-factless-steps`: in a mere doubt, players step without facts

Mended. A tester, a model, found it on real servers. It came from the mend of [`steps-before-first-facts`](steps-before-first-facts.md).

## How it showed

Everything lost power during a change of facts. Three of five servers came back, and the operator ran `accept-loss`. Players then made 740 to 3,177 saved steps without a confirmed fact, in 3 of 3 runs. The store had lost nothing.

## Cause

The wait for the first facts ended whenever the store was doubted, even if only because too few disks had answered. The gate held the whole log back for its one unconfirmed change, so the workers got none.

## Fix

The wait ends only once facts are known to be lost, and no member that answers holds later ones.

The operator's way out must then work while workers wait. So a shard without facts now tells its era and its last write, which `accept-store-loss` asks for.

To show the log without its unconfirmed names was [turned down before](../decisions/confirmed-facts.md#the-first-facts-after-a-restart): a player could know half of an earlier change.

## Tests

The trial `start_in_doubt`, in the simulator's story `facts`.

## Cost

In such a doubt nobody plays until the absent members start or are retired, or the operator runs `accept-store-loss --facts`.
