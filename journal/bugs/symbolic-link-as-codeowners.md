# A symbolic link as CODEOWNERS waived every owner

- **Found by:** An independent tester, which was a model.
- **Symptom:** With `.github/CODEOWNERS` as a link to `../CODEOWNERS`, an owned file merged without its owner, and no error showed.
- **Cause:** `OwnerRequirements` parsed the link's target as a pattern without owners, which hid the real file.
- **Fix:** A link is an invalid file. It blocks merges until it is [repaired](invalid-codeowners-merges.md).
- **Test:** `MergeRuleEnforcementTest.symbolicLinkAsCodeOwnersBlocksMerges`.
- **Cost:** A project with such a link and required code owners must replace it.
