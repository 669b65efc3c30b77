# In a cut, no push could create a name that a colleague had renamed

**Found by** a tester, a model, who checked the fix of [the recreated branch](push-recreates-renamed-branch.md).

**Symptom.** The plain push was refused with the advice to use `-o exclusive`, and that push was refused for lack of the link.

**Cause.** The only option that permitted the former name also forbids a provisional branch.

**Fix.** `-o new-branch` permits the name and has no other effect. The refusal names it.

**Cost.** One more push option.

**Test.** `BranchPushGuardTest.formerNameOfARenamedBranchIsCreatedInACut`, which failed before the fix.
