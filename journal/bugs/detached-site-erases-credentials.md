# A detached site made Git erase valid tokens

**Found by** an independent tester, a model.

**Symptom.** A restored or emptied site answered 401 to a token that was newer than its catalog, and Git deleted the token from the credential helper.

**Cause.** The request was authenticated before the check that the site may answer.

**Fix.** A site that does not serve answers an unknown credential with 503, and without its reason.

**Cost.** None.

**Test.** `OutdatedSiteTest.siteWithoutPeersServesReadsOnlyAfterARestoreAndWritesNoBackup`.
