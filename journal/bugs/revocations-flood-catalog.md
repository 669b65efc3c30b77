# Revocations in a cut cause one catalog write for each project

**Found by** a tester (a model), on real processes.

**Symptom.** 400 revocations and pushes to 40 projects caused 16,224 commands in 30 s.

**Cause.** `RevocationChecker` publishes a setting for each pair of a revocation and a project, each in its own commit.

**Fix.** One setting covers the range of revocations that a record missed. Settings with a single revocation are still read.

**Test.** `RevokedWritesTest.oneSettingPublishesAllRevocationsThatAWriteMissed`. It uses the new signature, so it did not run before the fix.
