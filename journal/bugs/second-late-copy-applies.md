# A second late copy of a push recreated a deleted branch

**Found by.** A second reader of the tests, a model.

**How it showed.** The fix for [reruns that never succeeded](reruns-never-succeed.md) let a push's outcome match in
only one later generation. A further delayed copy then applied again, and the test that showed this was changed.

**Cause.** That copy is the same bytes as a new run in a loop that ends a multiple of four generations in each round. If
the outcome always matches, such a loop fails in every round.

**Fix.** The outcome of an applied push matches for its 24 hours. From its second late match on, the answer ends one to
three generations, chosen by a hash of the generation, so a loop leaves its cycle. The test is as it was.

**Cost.** A loop that creates and deletes four branches at one commit succeeded in 5 of 12 rounds, against 6 before.
With Git before 2.29, which has one bit, the run directly after a second late match can fail too.
The outcome of a refused push still matches in only one later generation.

**Test.** `ProxiedPushTest.delayedCopyHasNoEffectAfterAnyNumberOfRefusals`,
`RequestTableTest.noLateCopyOfAnAppliedPushHasAnEffect` and `loopOfFourRevertedPushesMakesProgress`.
