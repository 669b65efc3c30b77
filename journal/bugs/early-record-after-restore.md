# A final push was in no audit log after a restore

**Found by** an independent tester, a model.

**Symptom.** A push overtook a backlog, and its replica was restored before the backlog drained. No audit log had the push, and the replica
showed it as pending.

**Cause.** Both waited for the record's own stream, which had lost it.

**Fix.** The audit log lists an embedded record until its stream delivers it. A record beyond the end of the site's own stream is final if
it was applied early. It still reads as pending while a new record with the same sequence number is.

**Cost.** During a drain, such an entry moves up in the audit log when its stream arrives.

**Test.** `RecordStreamTest.recordThatOnlyOvertookItsStreamIsFinalAfterARestore`.
