# A cached ref listing moved a branch backwards

**Found by** an independent tester, a model.

**Symptom.** After a drain, clones showed an earlier commit of one branch and lacked another, until the project's next ref change.

**Cause.** `RefListingCache` replayed the log's ref changes if their count equaled the change in `refGeneration`. An early record
raises the generation but is embedded, and its later copy is visible but raises nothing, so one of each canceled out.

**Fix.** The log, with its embedded records, now supplies only names. Values come from the ref table. A missing log entry or a new prune
epoch, which every snapshot starts, reloads the listing.

**Cost.** One point lookup for each changed ref, and one reload after each prune.

**Tests.** `RefListingCacheTest` compares the listing with the ref table under random early records, streamed records and snapshots.
`SiteSettingsTest` covers the key of `PurgeList`.

## The other caches

We read each key against early records, snapshots, renames and repairs.

| Cache | Key | Finding |
|---|---|---|
| `PurgeList` | The catalog's log position | Wrong: a snapshot does not change it, so a new site could accept a purged object. It is now derived from the version vector. |
| `Contributions` | Review and revision | Wrong after a rename or a prune, which are bugs of their own. |
| Pack indexes in `ObjectCaches` | Path | Wrong after a repair, which is a bug of its own. |
| `DiffService`, `RevisionRanges`, `MergeChecker`, `VoteCounter` | Object IDs | The value depends on nothing else. |
| `StackChecker` | Target ID, review and revision numbers | Right: an open review's current revision never changes its commits. |
| `ResponseCache`, `FormerTips`, `ProjectStatisticsReader` | Request or ref version, with the prune epoch or ref checksum | Right. |
| `DecodedRows`, `EarlyDelivery` | | Each hit is verified. |
| `ReadCache`, `EmptyRangeCache` | Row key and database sequence number | They are below the state machine, so these events are ordinary writes. |
| `ProjectDirectory` | Project and placement epoch | A shard refuses an outdated assignment. |
| `RecordReader` | A random ID, used once | Right. |
