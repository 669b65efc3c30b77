# An abandoned rejoin discarded the last copy of records

**Found by** the simulator, with seed 101. Its oracle was then changed to excuse the loss, which a model's audit of the tests reported.

**Symptom.** A rejoining site had set its copy aside and received records that no other replica had. The primary was lost, the saved rows returned, and those records were gone.

**Cause.** The return of a saved copy deleted the visible one. Each can have records that the other lacks.

**Fix.** Before the saved rows return, the site converts the records that only the visible copy has into *deferred orphans*, which keep their objects and LFS files. The next primary rescues those that its history lacks.
If the site is promoted, it rescues them itself before it reports the project as done. The oracle counts a copy that is not admitted again.

**Rejected.** Keeping the visible copy instead: it can end before the fork, and the saved rows cannot be read as a project, so their orphans could not be rescued.

**Cost.** The records return as orphans: an update of a protected branch becomes a rescue ref, and a new account is only listed. Two records with one sequence number, after a rollback
that the witness missed, count as equal here.

**Test.** `FailoverTest.recordsThatOnlyARejoiningSiteReceivedSurviveThePrimarysLoss` and `nextPrimaryRescuesNoDeferredRecordThatItHas`, `AbandonedRejoinTest` on processes, and the simulator.
