# A push after a redirect was acknowledged and stored nowhere

**Found by** an independent tester, a model.

**Symptom.** A user pushed `feat`, which was saved as `bangalore/feat`, deleted that branch, and pushed `feat` again. Git printed
`[new branch]` and exited with 0, but no site had the branch.

**Cause.** Git always sends a redirected push as a creation, so an equal push is possible at once. The request table waited for the
actual ref to return to its old ID instead. It took the new push for a copy, and returned the stored success without reading the ref.

**Fix.** A redirected push ends its user's generation. Independently of that, no copy is acknowledged unless its refs have the pushed
values (`RequestView.canAcknowledgeCopy`). Otherwise the outcome is unknown and the generation ends, so the next run applies.

**Cost.** Git's own repeat reports `outcome unknown` if someone has changed the ref in between. Four tests expected an acknowledgement
for a copy whose branch was deleted. They now require `outcome unknown`, and still require that the branch stays deleted.

**Test.** `BranchRedirectTest.appliesEqualPushAgainAfterItsRedirectedBranchIsResetOrDeleted`.

**Superseded.** [Provisional branches](../provisional-branches.md) replaced the redirect. `ProvisionalBranchTest`, `StoredRedirectsTest` and `TwoReplicaPushTest` have its scenarios.
