# An import took a denied read for a change at the source

**Found by:** an independent tester, a model.

**Symptom:** GitHub answered 403 in the last pass of a mirror. The pass replaced the rule with the default one, deleted the collaborators, and opened the project.

**Cause:** A denial became an empty list or the default rule, and the pass applied the difference. Gerrit's unreadable rules and groups did the same.

**Fix:** The note of applied access also names each part of the source that a pass has read. A pass that is denied one of them fails before its first write of access.

**Cost:** Such a pass follows no change of the other parts either, until the permission is back.

**Test:** `GitHubImportTest.deniedReadFailsALaterImportAndChangesNothing`. No test covers Gerrit's parts.
