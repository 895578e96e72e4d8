# One fact that crashed its migration kept all of a backup's facts out

Mended. The report of that crash bars only that fact.

A tester, a model, found it in [the plan of a restore](restore-deletes-facts.md#the-attack-on-the-fix), whose page has the cause. The test is `a_fact_that_crashes_its_migration_keeps_no_other_of_a_backup_out`.
