# A branch's protection listed users who could not merge

- **Found by:** An independent tester, which was a model.
- **Symptom:** With two matching rules, `GET /branches/B/protection` listed the mergers of either, and a listed user got 403.
- **Cause:** The route rendered the union of the rules, and a merge needs each.
- **Fix:** It lists the teams that every rule names, and the other users whom every rule allows.
- **Cost:** None.
- **Test:** `MergeRequirementsTest.protectionListsOnlyMergersWhomEveryRuleAllows`, seen to fail.
