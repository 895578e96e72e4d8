# Tests of a leader whose ID has moved

| Test | Change | Why |
| --- | --- | --- |
| `a_leader_may_be_paused_although_its_id_has_been_started_elsewhere` | It waits for the new address, not only for eight endpoints. | It failed once in CI. Eight endpoints are also seen for a moment while two of four frozen workers are not yet suspected, so it could ask before the restart. |
| The same | The follower is restarted before the command. The assertions are unchanged. | With the follower absent, `accept-loss` now refuses earlier, for a stronger reason. `a_leader_whose_id_has_moved_is_not_taken_to_need_the_present_quorum` has that fault, and failed before the mend. |
| The simulator's operator | After a restore of the coordinator to before a patch, it says `accept-loss`, never `resume`. | The copy names replicas that the patch did not settle, whose logs the new build sets aside. The real `resume` refuses for such gaps; the simulated one waited for ever (seed 12098470). |
