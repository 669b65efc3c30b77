# A stream continued into a snapshot's records, and stalled on purged commits

**Found by** an independent tester, a model.

**Symptom.** A commit was purged, and a site was then restored through a snapshot. A later restore of its peer from an older backup never
recovered, and `site add` never ended. The stream reported `MissingObjectException`.

**Cause.** `LogView.needsSnapshot` checked only the first record that the peer lacked, which the sender had from its backup. The batch then
continued into the [records that the snapshot had brought](snapshot-drops-history.md), whose objects the sender never got.

**Fix.** A peer that lacks any of those records gets a snapshot. The log already stored the last of them, so this also covers earlier restores.

**Cost.** Such a peer gets a snapshot even if nothing was purged.

**Test.** `ProjectSnapshotsTest.peerThatLacksRecordsFromASnapshotNeedsASnapshot`, seen to fail.
