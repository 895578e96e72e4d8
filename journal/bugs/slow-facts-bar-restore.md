# A slow migration kept a backup's facts from being restored

Mended. One request now has at most 128 facts of an earlier version.

A tester, a model, found it in [the plan of a restore](restore-deletes-facts.md#the-attack-on-the-fix), whose page has the cause. The test is `a_backups_facts_come_back_although_their_migration_is_slow`.
