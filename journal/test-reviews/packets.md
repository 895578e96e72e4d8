# Tests replaced with the search for capacity, and with AF_XDP's steering

| Test | Change | Why |
| --- | --- | --- |
| `search::tests::one_lucky_probe_is_not_the_result` | It starts at 2,000, not 1,000, and also asserts that the luck was used | The staircase does not double, so it would never have tried the lucky load |
| `xdp::ordinary_clients_are_answered_whichever_queue_they_land_on` | It asserted that some frames went through the kernel, and now that none does | That is the new behaviour |
| `xdp::what_is_missing_is_named` | It no longer expects an error for fewer queues than workers | That now works, which `more_workers_than_queues_each_get_all_their_frames_in_order_while_all_read_and_send` shows |

## With the end of catching up in spare time

That rule is [gone](../decisions/heirs.md), and with it what three tests in `heirs` asserted.

| Test | Change |
| --- | --- |
| `the_inputs_of_an_outage_are_spread_over_a_few_passes_and_none_is_lost` | Replaced by `a_dead_leaders_steps_are_spread_over_the_time_that_it_takes_to_suspect_it`. `no_pass_steps_more_than_the_inputs_of_one_outage_and_none_beside_the_replay` keeps its 8 passes. **It is less strict:** a pass may step 6,000 of 200 players' inputs, where 2,000 was the deleted rule's own limit. It steps 4,212. The other two assert that no input is lost |
| `an_heir_that_is_behind_puts_them_off_but_not_for_long` | Replaced by `an_heir_that_is_behind_keeps_nobody_waiting_longer`. It allowed 32 passes more, and now allows none |
| `forged_packets_from_the_players_own_addresses_hold_nobody_up` | It compares how many passes the players wait, where it compared the inputs of each pass |
