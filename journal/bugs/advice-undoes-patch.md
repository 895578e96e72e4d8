# `adopt-store --from-before-patch` could undo a patch

Mended. The flag is refused for a game that the store has had already.

A tester, a model, found this in the fix of [`old-dump-bars-rescue`](old-dump-bars-rescue.md). After a patch that kept the version, the earlier build called the latest store an old copy, and advised the flag. The store then took the earlier game, and `save-disks` rescued nobody.
Versions cannot order two games that have the same one, but the store's list of former games can.

The test is `no_adoption_takes_the_store_back_to_a_world_that_a_patch_has_replaced`, in `games/puck/bin/tests/tools/restores.rs`.

The list lacks the patches that `9f52cbd2` made. And if a patch was taken back, a dump from between the two is refused too.
