# A snapshot starts again when its sender's leader changes (open)

**Found by** the developers, who are models.

**Symptom.** Restores under faults exceeded the history checker's 180 s.

**Cause.** The snapshot's consistent view exists only on the sending node, and the first chunk of another view discards the installed rows.

**Open.** Not attempted, for lack of time. The receiver would have to keep its rows, and the sender send only the ranges whose hashes
differ.

**Test.** `ProjectSnapshotsTest.keepsItsProgressWhenAnotherSenderTakesOver` is expected to fail.
