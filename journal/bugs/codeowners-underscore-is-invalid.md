# The CODEOWNERS pattern `.*_history` was invalid

**Found by** a tester, a model, who checked the refusal of mistyped patterns.

**Symptom.** The pattern "looks like a regular expression", so every merge needed an administrator's approval.

**Cause.** The check replaced each escape with `_`, and so took a literal underscore after `.*` for an escape.

**Fix.** The placeholder is NUL, which a valid file cannot contain.

**Cost.** None.

**Test.** `CodeOwnersTest.underscoreIsNotTakenForAnEscape`, which failed before the fix.
