# An import dropped a Gerrit label that only blocks

**Found by:** an independent tester, a model.

**Symptom:** A change with `Legal-1` on an `AnyWithBlock` label merged after the import, and no line named the label.

**Cause:** `SubmitRules` found only the labels that need their highest vote.

**Fix:** A label that only blocks, by its function or by a submit requirement, becomes a required status too, and is printed. Its voters gain no write permission from it.

**Rejected:** Importing the lowest vote as a veto. It would not count if its user cannot write, and later votes would still be lost.

**Cost:** Every merge needs that status until an administrator removes it from the rule.

**Test:** `GerritAccessTest.labelThatOnlyBlocksIsRequired`.
