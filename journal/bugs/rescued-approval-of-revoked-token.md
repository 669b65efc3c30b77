# The approval of a revoked token counted after a rescue

**Found by** a tester, a model.

**Symptom.** The primary revoked a leaked token in a cut, and the token approved a review at the replica, which was then retired. After
the rejoin the approval counted, and the audit log had no flag.

**Cause.** The rescue kept every vote. Its record has the primary's current catalog version, so no revocation is later than it.

**Fix.** An approval whose author could not write now becomes a general comment, and replaces no earlier vote.

**Cost.** A record does not name its credential, so a user who has lost any token since must approve again.

**Tests.** `ReviewRescueTest.approvalOfAFormerWriterIsACommentAndLiftsNoVeto`, `RescueAuthorityTest.approvalOfARevokedTokenIsOnlyAComment`.
