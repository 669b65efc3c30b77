# A rollback of the last 200 ms could reuse a review number or an ID

**Found by** the witness's author (a model), in its design.

**Symptom.** A site crashes, and its disks return to a state less than 200 ms older. It counted as current, and issued the lost numbers and IDs again.

**Cause.** The witness was written only after an entry had been applied, with a pause between writes.

**Fix.** An entry that issues a review number, or the first ID of a block, is in the witness before it is applied. Each new Raft term skips the rest of the block.
[The witness](../witness.md#the-last-moments) has the options and the cost.

**Test.** `ShardApplierTest`: `witnessGetsAReviewNumberBeforeTheStore`, `witnessGetsOnlyTheFirstIdOfEachBlock` and `rollbackWithinABlockIssuesNoIdAgain`; and
`WitnessTest.witnessHasEachIssuedNumberBeforeItsAcknowledgement`.
