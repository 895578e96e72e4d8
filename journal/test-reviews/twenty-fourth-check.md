# A twenty-fourth check of the replaced tests

A reader who wrote none of them read four changes. None is less strict than what it replaced, so nothing was restored.

| Change | Was the old one wrong? | Is it as strict as before? |
| --- | --- | --- |
| O1 excuses only the workers that were sent a carried login's own cookie (`1f01124`) | Yes, it [excused too much](twenty-third-check.md#o1) | Stricter. Each worker that is excused now was sent some cookie, and so was excused before. It is still looser than before `9094cb2`, by a real carrier's States in later epochs |
| The model of commands demands that a repeat's tick has shown the command (`18157ce`) | No | Stricter. It draws the same numbers, so each seed has the same steps and all of its old checks. The new check sees only ticks, and only the last 64 earlier receipts. It [held with 1,000](../bugs/dropped-receipt.md#the-attack) too |
| The test of a salvaged player's later row became `keeps_its_later_row` (`6332079`) | No | Yes. Its last two assertions are now one result, which each caller asserts. It waits 100 more passes while the store takes no writes, in which a player that was wrongly lifted stays so. Its other assertions have messages of their own, so they cannot satisfy the test that is expected to fail |
| The coordinator of the generator's tests records writes (`bf0e475`) | Yes. It took placements but no writes, which no real one does, so each first login waited 0.4 s | Yes. No assertion, limit, scenario or seed has changed. It records at once, so these tests say nothing of a slow coordinator. The node's `a_slow_coordinator_keeps_no_newcomer_waiting_for_two_seconds` does |
