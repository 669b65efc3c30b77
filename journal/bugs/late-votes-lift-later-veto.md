# Two votes on an earlier revision lifted a veto

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** One account requested changes on revision 2, then on revision 1, and then approved revision 1, as a late build and its rerun do. Revision 2 merged.
- **Cause:** The second veto replaced the first and lowered the vote's revision, which is all that the [refusal of a late approval](late-approval-lifts-veto.md) compares.
- **Fix:** A veto that replaces one on a later revision keeps that revision.
- **Test:** `VotesTest.vetoOfAnEarlierRevisionDoesNotLetItsApprovalLiftALaterVeto`, seen to fail.
- **Cost:** The vote and its summary in the timeline then name different revisions.
