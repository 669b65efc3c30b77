# A later grant removed a flag from a project's audit log

**Found by** an independent tester, a model.

**Symptom.** `visibility_reduced` or `project_transferred` disappeared from an entry once its author got write access.

**Cause.** `RevokedWrites` consulted the author's current permission.

**Fix.** It uses only the record and the revocations. A transfer flags every write that missed it, and a reduced visibility every such
write that changes no ref and is not an administrator's.

**Cost.** Members who keep their access are flagged too.

**Test.** `AuditThroughCutTest.keepsFlagOfATransferAfterALaterGrant`.
