# Each release validates a player once

## The problem

A patch may shrink the level and keep the version. Its dry run sees only the states of its own moment. Testers, who were models, got forbidden states past it by [moving afterwards](../bugs/moved-after-dry-run.md),
by [a restore](../bugs/restore-skips-validate.md) and by [an adoption](../bugs/adoption-skips-validate.md).

But a game can also reach states that its own `validate` refuses, as when a backend teleports a player out of bounds. Without a patch, that must lock nobody out.

## Options

| Validate | Outcome |
| --- | --- |
| Again while the world is closed | Not built. It adds the dry run to the break, 21 s for a million players, and misses imports |
| At every login | Not built. It locks players out of a game that was never patched |
| At the first login of each era, once patched | Built and undone. A restart from seals begins an era too, an adoption forgot the patch, and [a teleport freed nobody](../bugs/teleport-cannot-free.md) |
| When the game's identity has changed | Not built. The identity covers a sample of steps, and nothing of `validate` |
| When the release has changed | Chosen |

## The design

Each switch gives the cluster's record a **mark**: 32 bits of a hash of the build and the world. A session has the mark of the release that last allowed its state, in its row too. A login with another mark runs `validate`, and logs the new mark.

- The mark is 0 until the first patch, and 0 is not written. So a cluster that was never patched validates nobody, and old rows read as they are.
- A patch that is taken back before it opens restores the earlier mark.
- A cluster that adopts a patched store computes the same mark from the same release.
- A state that the release has spawned or migrated needs no second look. An import resets the mark.
- If the state is refused and has pending commands, they are applied to a copy, which is judged in its place. So a teleport and a release free a player.

## Cost

Nothing on an input's path. In a patched cluster, `restore` tries every player before it changes anything, so that it can name those whom a login would quarantine. That sends each state twice.
