# `-o redirect` was refused while the name's owner recovered

**Found by** an independent tester, a model.

**Symptom.** A healthy site refused a new branch with "was restored from a backup … and is unavailable", although it redirects the
same push if the owner is stopped.

**Cause.** The probe only exchanged records, which a recovering site does too.

**Fix.** The probe fails at a site that is recovering.

**Cost.** One new method between sites.

**Tests.** `TwoReplicaPushTest.redirectsWhileTheOwnerRecovers`.

**Superseded.** [Provisional branches](../provisional-branches.md) replaced the redirect. `ProvisionalBranchTest`, `StoredRedirectsTest` and `TwoReplicaPushTest` have its scenarios.
