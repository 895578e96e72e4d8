# `online-count-omits-unsaved`

Mended. `/v1/online` was 0 while players whom only the API had changed were not in the store.

A tester, a model, found it with real processes. Reads showed 20 players as `online`, and the count was 0.

The count left them out for the sake of `restore`, which must not wait for a backend's stream of commands. It now counts as a read does, and `restore` asks with `?visitors=true`.

The test is `the_count_has_a_player_whose_command_the_store_lacks`, in the node's `offline.rs`.
