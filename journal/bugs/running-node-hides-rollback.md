# A node that kept running hid a rollback

**Found by** an independent tester, a model.

**Symptom.** One member was paused while the other two acknowledged a push and a review, and then returned with older disks. The site served without the push, and issued the review's number again.

**Cause.** `DiskCheck` skipped the witness for a shard if any holder had kept running, whatever its log had.

**Fix.** Each starting holder compares its own file in the witness with its member's *recovery floor*: the end of the newest log that it found among the members before it voted. The file is older than
the start, so in a healthy shard the floor always reaches it. At least one rolled-back member votes in the first election, so its floor has none of the later entries. A running majority still
confirms a node whose floor is not known yet, such as one that is downloading a snapshot.

**Rejected on paper.**

| Option | Why not |
|---|---|
| Compare the running holder's current position | The election after the rollback raises its term, which orders it after the lost entry. |
| Ask whether its log has the witnessed entry's term and index | Rolled-back members can elect a leader in that same term again. |
| Compare the floor with all nodes' files | A running node writes its file after the floor is taken, so healthy disks would be marked as outdated. |

**Cost.** A node that has lost entries, in a shard without a running majority, waits for that shard's recovery; after 30 s it is `unconfirmed`. Without a witness, two members that restart together
are `unconfirmed` too. The node that kept running still serves until a starting one has stored the result.

**Test.** `WitnessTest.holderThatKeptRunningHidesNoEntriesThatItLacks` and `DiskCheckTest`.
