# An export omitted the branches that its user's aliases hide

**Found by** a tester (a model).

**Symptom.** After a collision, the export of the user who lost the name exited with 0. It had that user's branch twice, and neither the colleague's branch nor its commits.

**Cause.** The export is a `git clone --mirror` with the user's token, and every listing had that user's aliases. It could also omit branches with a claim in flight.

**Fix.** A listing with the option `complete`, which an export and a backup mirror send, has every ref under its stored name. `reviews.json` uses those names too.

**Cost.** One more request for each review, if the user has an alias.

**Test.** `AmbiguousNameTest.exportHasBothCollidingBranchesUnderTheirStoredNames`, which failed before the fix.
