# A half-copied site was promoted if it lacked only deleted projects

**Found by** a tester (a model), on real processes.

**Symptom.** The primary was lost during `site add`, when only a deleted project remained to be copied. The promotion named nothing, and the project was then restored without its last push.

**Cause.** `MissingProjects` exempted every deleted project, because a rejoin skips one that has no record.

**Fix.** A promotion exempts only an empty copy, at a site that has finished its rejoin and has never had a subscription. A switchover still exempts all, because it waits for them.

**Cost.** A deleted project without a record can make a promotion need `--allow-missing-projects`.

**Test.** `PartialCopyTest.deletedProjectBlocksAPromotionUntilTheSiteHasCopiedAllProjects`.
