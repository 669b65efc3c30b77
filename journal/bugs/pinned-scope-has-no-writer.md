# A pinned scope with a delegation had no writer in a cut

**Found by** an independent tester, a model.

**Symptom.** With `refs/heads` pinned to the primary and `PAY-*` delegated to the replica, both sites refused to create the first `PAY-…`
branch in a cut.

**Cause.** The primary needs the delegate's claim, and that claim gave the scope to the primary, which could not learn of it.

**Fix.** A delegate that claims in a cut keeps the scope on loan. The scope and its new branches move to the pinned site when the link returns.

**Rejected.** The primary cannot ignore the delegation, because a claim from before the pin may be in flight, and an acknowledgement does
not rule that out. Claiming in the background would add a row for each user to each pinned project.

**Cost.** In such a cut the writer is the delegate, and not the pinned site. A delegated scope in which a protection rule can match still
has no writer until its first claim has arrived.

**Test.** `DelegationsTest.delegateWritesAPinnedScopeInACutAndReturnsItAfterwards` and `DelegationTest`.

**Superseded.** Delegations are [no longer created](../provisional-branches.md#what-it-replaced), so `DelegationTest` is gone. `DelegationsTest` covers the stored ones.
