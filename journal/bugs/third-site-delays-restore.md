# A restored primary stays unavailable while a third site keeps writing

- **Found by:** a tester, a model.
- **Symptom:** with three sites, a restored primary needed a project's snapshot from one replica, while the other accepted ten comments a second in that
  project. The primary answered 503 for the 30 s of the observation, and recovered within 10 s of the last comment. No warning was logged,
  and its status showed no stalled stream. No write was lost.
- **Cause (read):** `SnapshotSender.sendSnapshot` discards a snapshot that lacks any record of the receiver, because installing it would erase that record.
  The third site's records reach the primary first, so each snapshot is behind.
- **Open:** no fix was tried. The primary would have to defer the third site's records until it has installed the snapshot.
- **Workaround:** stop the writes to that project at the third site until the primary has recovered.
- **Test:** `RestoreWithLaggingPeerTest` is expected to fail. It keeps the sender behind with one large push on a slow link, which unlike
  continuous writes does not depend on timing.
- **Since format 6:** the primary's promotion waits in the same way, but only in that project. Trimming a replica's log
  only below what all sites have would remove the need for the snapshot.
- **Fixed:** with three or more sites, a replica now trims only what the primary reports every site to have (`DeliveredVectors`). The sender thus still has
  its push, and no snapshot is needed. The test used to wait for the trim that caused the bug. It now requires that the record outlasts the retention, that the
  promotion ends within the same 10 s, and that the log is trimmed afterwards. [Details](../switchover.md#trimming).
