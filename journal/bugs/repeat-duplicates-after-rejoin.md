# A repeat at the same site took effect twice after that site's rejoin

**Found by** a tester, a model.

**Symptom.** A replica took a comment in a cut, was retired, and rejoined. The client's repeat under the same `Idempotency-Key` made a second comment.

**Cause.** The rescue dropped the record's request ID, and the site discarded its request table with its copy.

**Fix.** The rescue's record [answers the repeats](../repeats-after-a-seal.md) with the first result.

**Cost.** An orphan that is rebuilt from rows names no request, and can still be repeated.

**Test.** `ReviewRescueTest.repeatAfterTheRescueReturnsTheFirstResult`.
