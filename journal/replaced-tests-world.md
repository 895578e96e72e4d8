# Tests that changed with the living world

| Test | Change | Why |
| --- | --- | --- |
| `new-game`: two tabs see each other and the bots, and one plays through a kill | It expects exactly one filler, where it expected none | The template's game now has surroundings, and [its login takes one](../docs/world.md). The test failed with that one. The kill may still cost none |

[The twenty-eighth check](replaced-tests-twenty-eighth-check.md) has the changes to the checker.
