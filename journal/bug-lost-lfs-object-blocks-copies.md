# An LFS object that no node had blocked backups and a shard's snapshots

- **Found by** the developers, who are models.
- **Symptom:** every backup failed, and no node could get a new copy of the shard, until the object was uploaded again.
- **Cause:** a snapshot required every file that its rows name.
- **Fix:** the source first asks the shard's other holders for the file. If none has it, a snapshot omits it. Every holder must
  answer, except one that is down and being replaced. A backup keeps the copy of an earlier backup. Without one it is written, and the
  command fails with the object's hash.
- **Not covered:** a project snapshot for another site still waits for the object. That was read, and not run.
- **Cost:** one `stat` for each LFS object in a backup or snapshot.
- **Tests:** `LostFileTest`.
