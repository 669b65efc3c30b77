# A lost revision stalled a project's snapshot

- **Found by:** a model.
- **Symptom:** after a purge in a project with a [lost revision](prune-drops-live-refs.md), a site that was restored from an earlier
  backup answered 503 indefinitely. Its peer reported `stalled: MissingObjectException`.
- **Cause:** the restored site needed a snapshot, whose closure started from the tip of every review ref.
- **Fix:** `Closures.listRefTips` omits the missing tips of review refs if every copy in the shard confirms that it lacks them. Otherwise
  it starts a repair, and the snapshot fails and is retried.
- **Cost:** the snapshot of such a project needs every node of the sending shard. The receiver gets the revision's ref without its commit.
- **Limit:** a branch or tag with a lost commit still stalls a snapshot until it is repaired or deleted.
- **Test:** `LostRevisionTest.snapshotOmitsALostRevision`, seen to fail, and `snapshotIncludesARevisionThatOnlyAPeerHas`.

## Fixed

A review ref whose commit a node lacks is not advertised, so `git clone --mirror` works. The site keeps asking its peers for the commit.
The test is `LostRevisionRepairTest`.
