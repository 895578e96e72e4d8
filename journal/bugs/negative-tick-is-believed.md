# `negative-tick-is-believed`: a spoilt row with a negative tick outranked every write

Mended. A tester, a model, found it in the first fix of [`ticks-beyond-bigint`](ticks-beyond-bigint.md).

Such a tick now counts only in a shard that has reached its era. The test is `a_studio_can_read_the_table_and_a_bad_row_costs_one_player`.
