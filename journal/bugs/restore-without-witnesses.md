# A restore began its era although no change of facts could be confirmed

Mended. A restore looks for the witnesses of its facts before it changes anything.

A tester, a model, found it in [the plan of a restore](restore-deletes-facts.md#the-attack-on-the-fix), whose page has the cause. The test is `a_restore_whose_facts_could_not_be_confirmed_changes_nothing`.
