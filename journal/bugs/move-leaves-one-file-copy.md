# A change of members left an acknowledged pack on one disk

**Found by:** an independent tester, a model.

**Symptom:** A large push was acknowledged while a slow node replaced another. After the replacement only one member had the
pack. The loss of that disk lost the push and stopped the shard.

**Cause:** A member fetches files when it applies their entries, but a move ended as soon as the membership had committed.
The leaving node then deleted its copy.

**Fix:** A move ends only after most new members have applied what was committed by then. Until then the leaving node remains
a source. An upload is repeated if the members change while it runs. If they change between the upload and the commit,
it is repeated before the acknowledgement, and its failure makes the outcome unknown.

**Cost:** A move ends later.

**Test:** `ShardMoveTest.leavingNodeKeepsItsCopyUntilMostNewMembersHaveApplied` and
`LostFileTest.writeIsNotAcknowledgedIfNewMembersCannotGetItsFile`.
