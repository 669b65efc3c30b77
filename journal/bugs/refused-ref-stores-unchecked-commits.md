# A ref that was refused for another reason stored commits that no ruleset had checked

**Found by** a tester (a model).

**Symptom.** One push had a clean branch, and a commit with a private key for an upload to a missing target. The upload was refused, and the key was readable at both sites.

**Cause.** Rulesets checked only the refs that had passed the earlier checks, but the accepted ref stored the whole pack.

**Fix.** Such a refusal refuses the whole push, if a rule for commits or files selects the refused ref.

**Test.** `PushRulesTest.refThatIsRefusedForAnotherReasonStoresNoUncheckedCommit`, which failed before the fix.
