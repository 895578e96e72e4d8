# Tests replaced with the search for capacity, and with AF_XDP's steering

| Test | Change | Why |
| --- | --- | --- |
| `search::tests::one_lucky_probe_is_not_the_result` | It starts at 2,000, not 1,000, and also asserts that the luck was used | The staircase does not double, so it would never have tried the lucky load |
| `xdp::ordinary_clients_are_answered_whichever_queue_they_land_on` | It asserted that some frames went through the kernel, and now that none does | That is the new behaviour |
| `xdp::what_is_missing_is_named` | It no longer expects an error for fewer queues than workers | That now works, which `more_workers_than_queues_each_get_all_their_frames_in_order_while_all_read_and_send` shows |
