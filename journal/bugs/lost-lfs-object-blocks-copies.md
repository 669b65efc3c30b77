# An LFS object that no node had blocked backups and snapshots

- **Found by** the developers, who are models.
- **Symptom:** every backup failed, no node could get a new copy of the shard, and a restored site did not recover,
  until the object was uploaded again.
- **Cause:** a snapshot required every file that its rows name.
- **Fix:** the source first asks the shard's other holders for the file. If none has it, a snapshot omits it. Every holder must
  answer, except one that is down and being replaced. A backup keeps the copy of an earlier backup. Without one it is written, and the
  command fails with the object's hash.
  A project snapshot for another site sends the object's row without the file, so `site verify` names it until it is uploaded at each site.
- **Cost:** one `stat` for each LFS object in a backup or snapshot.
- **Tests:** `LostFileTest`, `MissingContentTest.restoredSiteRecoversFromAPeerThatLostAnLfsObject`.

## A regression with three sites

A new tester, a model, showed that a restored primary could take the snapshot of the replica that lacked an object, although the other
had it. Downloads at the primary then answered 500. The cause: a recovery compared only records.

A recovery now ends with `LfsRecovery`, which asks each peer for every listed object whose file is missing. That also covers a backup
that lacks the file. It costs one `stat` for each LFS object, and copies 2 MiB in each round trip.
`MissingContentTest.restoredPrimaryGetsAnLfsObjectThatOnlyOneReplicaHas` was seen to fail.

A new tester, a model, found two faults in that fix. The recovery waited for a stopped node of the peer, if the running ones lacked the
object. It also gave up if the answering node's copy was altered. That node now verifies its copy, replaces it from another node, and
ignores a node that is down. An object that only a stopped node has therefore stays missing until it is uploaded or the site recovers again.
The test is `recoveryGetsEachLfsObjectThatARunningNodeOfItsPeerHas`.

A new tester, a model, paused one of the peer's nodes. The recovery then waited 5 s for each object that both sites had lost, because each
loss check asked that node. A check now fails at once for a node that no node has reached for 5 s. A node that only some nodes cannot reach is
still asked. `LostFileTest.lossChecksDoNotEachWaitForAnUnresponsiveNode` was seen to fail.

## An undelivered record

A record waited for its lost object, and so did all later pushes of the project. The sender, and the rescue of a history, now omit an
object that no node has. `MissingContentTest.deliversRecordsWhoseFilesAreLost` was seen to fail.

They also waited for an object that was altered on every node. That now counts as lost, after the sender has hashed its copy again.
`deliversARecordWhoseLfsObjectIsAlteredOnEveryNode` was seen to fail.

## A project move

A project with a lost object could not move to another shard. `ProjectExport` now moves the object's row without the file, and looks for
a new upload in each round. `LostFileTest.movesAProjectWhoseLfsObjectNoNodeHas` was seen to fail.

## Fixed

`ContentRepairer` replaces `LfsRecovery`. It finds the rows without a file, and keeps asking all peers, so an object that only a stopped node
has, or that is uploaded later at another site, arrives too. See [the rescue](../rescue.md#missing-content).
