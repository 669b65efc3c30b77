# Archiving dropped a queued veto

**Found by.** An independent tester, a model.

**How it showed.** A project was archived while a request for changes was queued at the replica. After unarchiving, the
review merged.

**Cause.** The sender skipped a project that was not active, and deleted the vote's index entry all the same.

**Fix.** A queued vote is now [a record of its site](queued-vote-erased.md), which the replica delivers before it
confirms the archiving. A vote that format 4 queued waits until the project is active.

**Cost.** None.

**Test.** `QueuedVoteTest.archivingKeepsQueuedVeto`.
