# Open: symbolic link as CODEOWNERS

**Found by:** an independent tester, a model.

**Symptom:** A symbolic link as CODEOWNERS waives every owner.

**Cause:** `OwnerRequirements` parses the link's target as a pattern without owners.

**Fix:** None was attempted, for lack of time.

**Test:** `symbolicLinkAsCodeOwnersBlocksMerges` in `MergeRuleEnforcementTest`, expected to fail.
