# Single sign-on kept the grants or teams of a removed user

- **Found by:** An independent tester, which was a model.
- **Symptom:** A user kept a grant after an owner removed them, if an omitted claim had already ended the membership. The claim `"Domain
  Users"` removed no team. Nor did a sign-in during a cut, even after the link returned.
- **Cause:** Deleting a missing membership returned early. Any space made a string claim unreadable. A refused change of teams was only
  logged.
- **Fix:** A removal ends the grants whether or not the membership exists. A space is ambiguous only if one of the words is a mirrored
  group. A site stores each sign-in's groups until the primary has applied them (`TeamMirror`). The primary ignores a delayed report
  that a later sign-in or removal has superseded; that comparison uses the sites' clocks.
- **Cost:** One write in the site and one background call for each sign-in, if any team is mirrored.
- **Test:** `SingleSignOnTest`: `endsGrantsOfRemovedMember…`, `readsStringWithSpaceAsOneGroup` and `appliesRemovalAfterCut…`.
  `GroupsClaimTest` now mirrors `b`, so that `"a b"` is still ambiguous.
