# An approval of an earlier revision lifted a veto

**Found by:** an independent tester, a model.

**Symptom:** Two builds ended out of order. `gerrit review N,1 --code-review +2` replaced the same account's -2 on patch set 2, which then merged. An import lost a -2 in the same way.

**Cause:** A review keeps one vote of each user, and any later write replaced it.

**Fix:** `CommentHandler` refuses an approval if its user has a vote on a later revision, whatever the client. `ChangeVotes` keeps a veto on a later patch set.

**Cost:** The refused `gerrit review` also drops its message and labels. A late request for changes still replaces an approval of a later revision, unlike in Gerrit, because it only blocks.

**Test:** `ReviewTargetTest.refusesApprovalOfACommitThatARetargetMadeAmbiguous`, which had relied on the replacement, and `GerritAccessTest.voteOnAnEarlierPatchSetLiftsNoVeto`.
