# A missed failure was not always flagged

**Found by.** The developers, models, had recorded it. An independent tester, a model, reproduced it.

**How it showed.** A merge in a cut missed a failing status and got no `status_missed` flag, if it went through the
queue, or if the replica was then restored or retired. A retired site's status was dropped.

**Cause.** Only the review's head was checked, and only by a site that could write when it applied the merge.

**Fix.** By default [no merge misses a status](merge-during-cut.md), unless its site is retired. The queue's commit
is now checked too. A recovering site remembers the merges that it applies, and checks them when it has recovered. The
primary keeps a retired site's failing statuses, and flags the merged reviews of their commits. Two cases still get no
flag: a merge that arrives inside a project snapshot, and a retired site's failure on a queue's commit.

**Cost.** One site-local table. A retired site's failure counts even if that site later reported a success, which is not
kept.

**Test.** `MissedStatusesTest`. The tester's script needs a merge in a cut, and passes with
`federation.mergeWhileDisconnected`.

**Fixed.** A snapshot's merges that the site had not applied are checked with its last chunk
(`MissedStatusesTest.flagsMergeThatArrivesInASnapshot`). A restored site that gets its own later statuses in that snapshot can flag a
failure that followed the merge (read).
