# A fourteenth check of the replaced tests

A reader who did not write them read and ran the tests that changed with [proofs](../bugs/two-old-disks.md).

| Change | Was the old one wrong? | Is the new one as strict? |
| --- | --- | --- |
| `a_client_that_is_too_late_or_alone_to_stall_old_disks_tells_its_player_of_the_loss` has clients of version 4 | Yes, for newer clients: it needs the takeover that one of those now prevents | Yes. Its times and its assertion are the same. A newer client that is alone must stall the shard, and one that is late must end the era. But that test only paused the late client, which then always speaks first. One whose link is down [mostly failed](../bugs/two-old-disks.md#the-attack-on-proofs) |
| The two tests that were expected to fail are ordinary ones | No | Yes. Their bodies are the same |
| `disks_that_go_back_by_less_than_a_second_are_noticed_without_any_witness` is expected to fail | It is new | It is honest: only its last assertion names the bug. No fix can pass it while a crash of everything resumes by itself, so it marks a limit |
| `two_cheats_who_pose_as_older_clients_and_are_alone_cannot_stall_a_shard` is expected to fail | It is new | It is honest, and passes with `believe_older_clients` off. But its case was narrow only because one newer client silenced all older ones, which [let a cheat roll them back](../bugs/false-witnesses.md#the-attack) |

That reader then changed one test, which nobody else has checked. `cheats_who_pose_as_older_clients_stall_nothing_beside_one_client_with_proofs` is now expected to fail, with the same steps.
It cannot pass together with `one_cheat_who_withholds_its_proof_cannot_silence_the_older_clients`, since the servers hear the same in both, and a stall is better than a rollback. A copy with two honest clients passes.

## A second reading

A third reader checked that change. Its steps and its assertion are the same, and it fails for its own reason. **The conclusion is right, but the reason given was not quite.**

The servers do not hear the same in those two tests: the honest client shows a proof, and that cheat shows none. A rule that only a client who shows a true proof silences older ones would pass both.
But a cheat can keep the proof that it was given when the disks were copied, and show that. Then the servers do hear the same, and such a rule would let one account have two honest players rolled back.
`one_cheat_who_shows_an_old_proof_cannot_silence_the_older_clients` now rules that out. The cheat causes no rollback by itself: the disks must have gone back first.

A reading of the other two mends found nothing. A client keeps its old proof until it has adopted a later epoch's state, and the skipped parts of a log are forgotten with their era.
