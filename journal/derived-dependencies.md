# Deriving what may overtake

## Problem

`Dependencies` listed explicitly which names each change reads and writes. It lacked statuses for a recall and LFS objects for a
forwarded push. So a merge ignored a failure, and the primary showed a ref without its LFS object.

## Options

1. **Add the two names.** Loans, status reporters and site settings were being added at the same time, each with new reads.
2. **Keep each record's keys in a table of the local site.** The primary would not know what the origin of a relayed
   record had read.
3. **Put hashes of the keys into the record.** Chosen. `MutableTables` collects them, so handlers need no list. Records
   grow by four bytes for each key or prefix.

Three things are still declared explicitly: a push reads all LFS objects, a handoff stands for the writes of its answer, and
`ReadSets` names what a merge reads besides the merge rules. The simulator checks all three.

## Wrong guesses

The simulator evaluates a random command on two copies, once overtaking and once behind the whole backlog.

| Guess | What failed |
|---|---|
| A record changes the settings if their value differs | 2 of 1,500 seeds: a rule that was set to its old value arrived late and undid a later change |
| A recall stands for a write of its lease row | 54 of 1,500 seeds, most of them because the answer also starts or ends a review's loan |
| The receiver can answer all recalls after a batch of early records | An old recall released a grant that came later in the batch. The release did this too. A batch now ends with each handoff. |

After these corrections, 3,000 seeds passed. With the release's faults planted, the simulator fails 266 of 300 seeds if a
push does not read the LFS objects, and 29 if a merge does not read its statuses.

Treating every read as a reason to keep later writes behind it was rejected on paper: each review reads its target, so a
merge would have waited for all uploads. Only reads of lease rows, and reads that a receiver repeats, count that way.

## Who flags a missed status

The merging site sees statuses one by one, and would flag a failure whose successful rerun is the next record. The site of
the status knows both when the merge arrives, so it writes the flag.
