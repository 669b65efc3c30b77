# A merge missed a veto that was acknowledged while connected

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** A reviewer requested changes at the site that owned the review's unprotected target. The author chose a target of the other site, or
  the lease moved, and the merge there lacked the veto.
- **Cause:** A veto waited only for the target's present owner, and a merge to an unprotected branch asks no site.
- **Fix:** A veto or a dismissal waits for every connected site that can write the project, all at once.
- **Rejected:** Asking all sites at each merge. That adds a round trip to every local merge, and still misses the veto if a cut follows it.
- **Test:** `VoteThroughCutTest.laterOwnerOfTheTargetHasVetoWhenItIsAcknowledged`, seen to fail. `ThirdSiteMergeTest` has a veto while a third site is
  down.
- **Cost:** One round trip for a veto at the target's owner, two with a further replica, and 504 while a connected site does not answer.
