# `evicted-kick-stays-hidden`

Mended. A client that had missed its kick or its quarantine, and whose token had expired, was told only of the expiry once the player had left memory.

A reader, a model, pointed out that [`kick-hidden-by-expiry`](kick-hidden-by-expiry.md) left this, and a script showed it.

Only the store knew of the kick, and an expired token caused no read, since whoever has ever had a token has one. A Join that resumes a login now gets that read, within a limit of two a second for each shard and a burst of nine (`handle_expired`, in `node/src/serve/handshake.rs`).
Beyond that, or while the store is away, it is told of the expiry, and [asks again](store-outage-hides-kick.md). A quarantine needs no read.

The tests are `an_expired_token_hides_no_kick_or_quarantine_of_a_player_who_has_left_memory` and `expired_tokens_get_few_reads_of_the_store`. Such a client hears of its expiry one read of the store later.
