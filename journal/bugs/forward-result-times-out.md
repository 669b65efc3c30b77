# A forwarded push was unknown while its result waited behind a large file

**Found by** the developers, who are models.

**Symptom.** The owner accepted a forwarded push, but the push ended as `outcome unknown` if the record of its result could not overtake
a file that took longer than `federation.progressTimeout`.

**Cause.** The caller counted only whole records as progress.

**Fix.** After each quarter of the timeout without a record, the caller asks its peer for the stream's progress count, which
also grows with the stored bytes of a file. Every call between sites waits in this way.

**Cost.** One new method between sites; a peer without it leaves the earlier behavior. The timeout starts again when the caller notices
progress, which is up to half of the timeout after it happened.

**Test.** The last push of `SlowTransferTest.forwardOutlastsTheProgressTimeoutWhileItsPackOrLfsObjectAdvances`. The same steps were seen to fail.

**Follow-up.** A tester, a model, found that a refusal now waits in the same way. At 10 Mbit/s, a conflicting push was refused after 37 s, when
another user's pack of 40 MiB had arrived; before the fix it took 21 s. The refusal is correct. Ending every such wait at the timeout would be wrong:
merges and drafts retry after a conflict, and would read the outdated state again, and a push that is told of a handoff needs its record.

**Fixed.** Only a push's conflict is merely reported, so only that waits for at most half of the timeout. A fetch right after such a refusal can still lack the
other push. `SlowTransferTest.refusalDoesNotWaitForAnUnrelatedFile` passes.
