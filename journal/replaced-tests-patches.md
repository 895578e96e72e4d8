# Tests that were changed for patches

| Test | Change | Why |
| --- | --- | --- |
| `rover::a_server_with_another_layout_rules_or_world_is_refused_and_no_player_is_lost` | It expected each player's tick to be the same after a restart of every server. It now expects the first tick of an era, the player to be offline, and all else to be the same but the two lists that note a command as carried | Such a restart [begins an era](bug-whole-site.md). The test had failed since that change |
| `new-game.test.js`, "changed rules are refused the saved world, and play in a fresh one" | The refused change is now a new field without a migration. Changed rules must keep the player, in a new test that also follows [the guide](../docs/patching.md) | `play` now patches the saved world |
