# A backup of format 4 cast a withdrawn approval

**Found by** an independent tester, a model.

**Symptom.** A user queued an approval in a cut, and withdrew it after the replica's backup. After the upgrade, a restore of that backup cast the approval, and the review became mergeable.

**Cause.** Format 4 kept no record of a withdrawal, and the migration published every queued vote in the restored rows.

**Fix.** A site that has taken an incarnation since keeps a queued approval as its user's draft, and tells the user. A queued veto is still cast, because it can only delay a merge.

**Cost.** An approval that was not withdrawn must be repeated after such a restore.

**Test.** `LegacyVotesTest.restoredSiteKeepsAQueuedApprovalAsADraft`.
