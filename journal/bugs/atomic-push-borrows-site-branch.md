# An atomic push locked a site's own branch for a whole cut

**Found by** the developers, and reproduced by an independent tester. All are models.

**Symptom.** The link dropped during an atomic push at the primary that included `bangalore/work`. Bangalore refused that branch
until the link returned.

**Cause.** An atomic push with several owners borrowed every branch, also one under the name of its owner. The history checker
exempted such names for the rest of its run.

**Fix.** Such a push runs at the site whose name the branch has, which borrows the other branches. If it cannot, the push is
refused with what works instead. The exemption is removed.

**Cost.** An atomic push or a rename can no longer combine a replica's `SITE/` branch with a tag, a protected name, another site's
`SITE/` branch or more than 16 foreign branches. The tests of loans in `ConnectedOwnershipTest` now use pinned prefixes, with the
same assertions.

**Tests.** `AtomicPushLoanTest.neverBorrowsABranchUnderItsOwnersName`,
`ConnectedOwnershipTest.atomicPushRunsAtTheOwnerOfItsSiteBranch` and the history checker.

The tester's scenario no longer reaches its cut: it first needs an accepted atomic push of `frankfurt/work` and `bangalore/work`,
which is now refused.
