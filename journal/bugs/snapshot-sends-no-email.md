# A site sent no email about the events in a snapshot

- **Found by:** The developers, which were models, in the source.
- **Cause:** Messages come from the log, and a snapshot had no records.
- **Fix:** A snapshot [brings the retained records](snapshot-drops-history.md), so no further change was needed. With a
  `cluster.recordRetention` below 14 days, an event whose record was trimmed still gets no message.
- **Test:** `SnapshotEmailTest`, which was written after that fix.
