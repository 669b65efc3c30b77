# A restart of a whole site could look like a rollback

**Found by** `WitnessTest.lostWitnessStopsOnlySiteThatRestartedCompletely`, once, at a load average of about 200. `siteWithCurrentDisks…` had failed once in CI without a log, and not in 85 repeats.

**Symptom.** The nodes never became current. The test printed no reason.

**Cause.** A node that had confirmed its disks wrote its positions to the witness, and only then reported itself as confirmed. Those positions include the entry of the election, so they are beyond every
node's start. A peer that read the witness and asked for the report in between found no holder with that entry, and marked the healthy site as rolled back. It then served no users until an operator made it rejoin.

**Evidence.** With a sleep of one second planted after that write, both tests failed, and the check returned "its disks were rolled back or emptied, and lack entry 7 of shard 0". With the fix and the same sleep, both passed.

**Wrong guesses.** The failure in CI was first blamed on a wiped node's missing copy, and this one on a lost call of `confirm-disks`.

**Fix.** The node reports itself as confirmed before it writes the witness. A promotion and a rejoin had the same race, in the new incarnation's directory.

**Test.** `WitnessTest.peersTrustANodeThatIsStillWritingItsFirstPositions` and `newIncarnationStaysCurrentWhileANodeIsWritingItsFirstPositions` block that write with a FIFO, and mount the
witness on the peers meanwhile. Both fail with the former order.
