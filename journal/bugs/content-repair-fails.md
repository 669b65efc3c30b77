# The runbook's repair of missing content did not repair

- **Found by** a tester, a model, who deleted a file on every node of a site and followed "Content is missing".
- **Symptom:** the push of all objects was acknowledged, but clones still got 500 and backups failed. An asset that was uploaded again
  still answered 500 at the replica.
- **Cause:** only another node's objects could replace a lost pack, so it stayed in the manifest. The upload of an LFS object or asset
  that the project listed already wrote no record.
- **Fix:** if no node supplies a replacement, `RedundancyCheck` reads the copy without the pack. The node drops the pack if the rest is
  readable, is closed under reachability, and has every object that a ref, a review or a retained record names. Each upload of an LFS
  object writes a record. A field of the command selects that, so that logged commands evaluate as before.
- **Second fix:** the retained payload of an undelivered push named the lost pack too, so neither the repair nor the delivery ended.
  Repairs, backups and snapshots no longer need an absent pack that only a payload names, and a repair deletes an altered one.
  The sender names the record's tips instead, and packs what the receiver lacks, as for a restored peer.
- **Still open:** a project in which a retained record names a purged commit, or one that no clone has, keeps the pack and needs a
  restore (read). No repair asks another site for Git objects.
- **Cost:** a repeated upload is one more record. A repair without a peer can read the whole project at each attempt. A sender makes one
  `stat` for each chunk.
- **Tests:** `LostPackTest` and `MissingContentTest`. `repairEndsAlthoughARetainedPayloadNamesThePack` and
  `deliversRecordsWhoseFilesAreLost` were seen to fail.
