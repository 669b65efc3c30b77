# Sites that were restored together reused numbers

**Found by** the developers, who are models, and reproduced by an independent tester, a model.

**Symptom.** Two restores of both sites from the same backups issued the same review numbers and comment, user and project IDs.

**Cause.** A site took its incarnation from a peer that had forgotten it too. The simulator hid that by giving every site its true count.

**Fix.** A peer's answer says whether it is recovering or new. Without a complete answer the site waits for `--restores-since-backup`, which
`legate site recover` also stores with the link down. The simulator's operator answers only a site that asks.

**Cost.** Sites that are restored together stay unavailable until the operator acts.

**Test.** `RestoreOfOldBackupTest.sitesThatAreRestoredTogetherWaitForTheRestoreCount` and
`SimulationTest.reusesNoNumberAfterOverlappingRestores`. The tester's script waits for readiness without giving a count, which the fix
refuses.
