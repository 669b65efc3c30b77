# A sign-in at the start of a cut undid a later removal

- **Found by:** An independent tester, which was a model.
- **Symptom:** A user signed in at the replica before the cut was detected, and then lost the group at the primary. After the cut, the user
  was in the team again.
- **Cause:** The first attempt spent the cut in the connection. The primary compared times only for reports that the sender marked as delayed.
- **Fix:** Every report yields to later sign-ins and removals. A first attempt still disregards times that are in the primary's future, so
  that a clock that was once wrong cannot block sign-ins.
- **Test:** `SingleSignOnTest.ignoresGroupsThatSpentACutInTheNetworkAfterALaterSignIn`.
- **Cost:** If a node's clock is slow by more than the time since the user's previous sign-in, the groups apply at the next one.
