# An LFS object that no node had blocked backups and snapshots

- **Found by** the developers, who are models.
- **Symptom:** every backup failed, no node could get a new copy of the shard, and a restored site did not recover,
  until the object was uploaded again.
- **Cause:** a snapshot required every file that its rows name.
- **Fix:** the source first asks the shard's other holders for the file. If none has it, a snapshot omits it. Every holder must
  answer, except one that is down and being replaced. A backup keeps the copy of an earlier backup. Without one it is written, and the
  command fails with the object's hash.
  A project snapshot for another site sends the object's row without the file, so `site verify` names it until it is uploaded at each site.
- **Not covered:** a record that has not been delivered waits until its object is uploaded again. That was read, and not run.
- **Regression, open:** with three sites, a restored primary can take the snapshot of the replica that lacks an object, although the other
  has it. A new tester, a model, showed this. Downloads at the primary then answer 500, and `site verify` fails. The fix stays, because
  without it a site with one such peer never recovered.
- **Cost:** one `stat` for each LFS object in a backup or snapshot.
- **Tests:** `LostFileTest`, `MissingContentTest.restoredSiteRecoversFromAPeerThatLostAnLfsObject`.
