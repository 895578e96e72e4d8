# `ticks-beyond-bigint`: PostgreSQL capped the ticks of a late era, and steps were lost

Mended. A tester, a model, found it with real processes.

## How it showed

One clock was 20 years ahead at a restart, and some shards began the era 2²⁹. From then on their players' ticks started again at every login, and an orderly restart lost up to 786 confirmed steps. `/v1/accept-loss` could ask for such an era too.

## Cause

The calendar was clamped at that era, whose first tick is 2⁶³. The PostgreSQL store wrote every such tick as 2⁶³ − 1, and confirmed the write.

## Fix

- One clock [names no era](start-by-one-clock.md).
- The store keeps all 64 bits of a tick, and compares them unsigned. Any other number that does not fit is an error.
- `Era::next` refuses a date from 2043 on, and an era that a tick cannot hold. No vote carries such a date.
- `adopt-store` has no servers to ask, so it refuses unless the store's clock is within a second of its own. If both run on one machine, that proves nothing.

**A cluster that is in such an era needs only the upgrade.** Its restart begins the next era, and each capped row goes on from there. Steps that were lost stay lost.

The first fix believed every negative tick, so a row that a tester had spoilt with −1 outranked all writes. Such a tick now counts only in a shard that has reached its era.

Refusing every era from 2²⁹ up was rejected. Such a cluster could then neither restart nor restore its backups, even on `surefoot store`, which had never capped a tick.

## Tests

`ticks_keep_all_their_bits_and_their_order` failed first on PostgreSQL. The others are `procedures_that_compared_ticks_as_signed_are_replaced`, `no_two_dates_share_an_era_and_no_era_overflows_a_tick` and `a_machine_whose_clock_is_wrong_adopts_no_store`.

## Cost

The first new server replaces the store's procedures. The tables and the schema's version stay, so servers that a patch has yet to replace go on writing. SQL shows a tick from 2⁶³ up as negative.
