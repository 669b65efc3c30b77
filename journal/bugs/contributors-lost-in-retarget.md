# A contributor approved their own code after a retarget, or in a union file

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A user pushed a commit to a shared branch and to `staging`. The branch's review moved from `staging` to `main`, and the user's approval
  counted. It also counted for their lines in a `merge=union` file, once the author had added a line beside them.
- **Cause:** The first revision omits the pushes that its target has, and later ones read only new pushes. A contribution is found by reverting it,
  and a union undid the revert.
- **Fix:** A revision whose target lacks the previous base reads the branch's history again. The revert treats such a union as a conflict, which
  counts as a contribution.
- **Test:** `ApprovedChangeTest.pusherOfACommitOfTheFormerTargetIsAContributorAfterARetarget` and `pusherOfLinesInAUnionFileIsAContributor`, both seen
  to fail.
- **Cost:** One ancestry test for each revision of a branch, which is on the path of its push, and a scan of the branch's history after such a
  retarget.
