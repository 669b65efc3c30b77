# The primary's merge waited for its own outgoing backlog

**Found by.** An independent tester, a model, in the unreleased fix for [merges during a cut](merge-during-cut.md).

**How it showed.** With over 32 MiB on the target that the replica had not received, the primary's merge of its own
review took 37 s at 10 Mbit/s instead of 0.3 s. The replica had nothing to deliver.

**Cause.** The merge heard from each site by a call that is ordered in both directions, so the replica first applied
the target's updates.

**Fix.** The call is one-way, unless the site owns the review, whose lease the merge needs anyway. The request carries
the keys that the merge rules read at the caller, because the callee may lack the latest rule or revision.

**Cost.** One field in a call.

**Test.** `StatusOrderTest.mergeReceivesFailureWithoutDeliveringItsOwnBacklog`.
