# `fact-taken-back`: after a crash of a server and the store, players went back to an old value

Mended. A tester, a model, killed a server and the store just after that server had confirmed a change. Its heirs wrote the old value into their players' states, where it stayed for the whole outage.

## The cause

The witnesses were given only the log's position, so no survivor need hold the change. And an heir went by its own index, however old.

## The fix

It has two halves, each with its page. [No heir goes by earlier facts than its shard has read](handover-takes-fact-back.md), so nobody goes back.
And [witnesses hold a change before it is confirmed](fact-without-witnesses.md), so the others borrow it from them, and it reaches every player while the store is away.

If the crash comes before the change is confirmed, no survivor may have it. The players of the shards that had read it then keep the facts that they know, and learn none until the store is back.

## Tests

The node's `facts_order`, and `a_change_reaches_every_player_although_its_server_and_the_store_fail_at_once` in Puck's `world`.
