# Tests that were changed for patches

| Test | Change | Why |
| --- | --- | --- |
| `rover::a_server_with_another_layout_rules_or_world_is_refused_and_no_player_is_lost` | It expected each player's tick to be the same after a restart of every server. It now expects the first tick of an era, the player to be offline, and all else to be the same but the two lists that note a command as carried | Such a restart [begins an era](../bugs/whole-site.md). The test had failed since that change |
| `new-game.test.js`, "changed rules are refused the saved world, and play in a fresh one" | The refused change is now a new field without a migration. Changed rules must keep the player, in a new test that also follows [the guide](../../docs/operate/patching.md) | `play` now patches the saved world |
| The trials `patch-full-1000000` and `patch-full-100000` | They had six servers of one worker, and a datagram for each input. They now have two workers each, and bundled packets. The players, their 100 inputs a second, the checks and the limit of 10 s are the same | Six workers cannot carry 20,000 such players, and admission [rightly refused 14,589](../../reports/patch-day.md). No patch had ever begun |
| Every trial of a patch | It also fails unless the store's count by version adds up to all the players | Nothing had run `status --versions` on PostgreSQL |
| `tutorial::only_a_client_with_the_clusters_world_file_gets_in` | The client must also say that it must be updated | It had printed only the refusal's name |
