# A backup split the retirement of a site

**Found by** an independent tester, a model.

**Symptom.** After the restore of a backup during which a site was retired, that site owned its branches for good. A project that was
created during the backup had no protection rule until its first push.

**Cause.** The catalog is copied last, so it had `ProjectInitializer`'s finished cursor, while the projects lacked the change.

**Fix.** Each incarnation of the primary has its own cursor. This also repairs existing backups.

**Cost.** A restored primary evaluates one more command for each project, and one for each retired site in it.

**Test.** `ChangeDuringBackupTest.restoreCompletesARetirementAndAProjectCreation`.
