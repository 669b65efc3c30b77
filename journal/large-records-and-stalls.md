# Records that outgrow their command, and streams that stall

## Problem

A command may have 4 MiB, but its record holds results. Deleting the branches of 100 reviews with 50 KB descriptions
wrote a record of 5 MB, which the receiver's log refused forever. The status showed 5 s remaining.

## Options

1. **Refuse such a record at its origin.** It does nothing for records that are already stored, and a rescue or the answer
   to a recall must not be refused.
2. **Raise the receiver's limit.** The release stored a record of 40 MB in our test, above the RPC limit too. Any number
   would have been a guess.
3. **Send the record as a file.** The state machine would need I/O, and retention a third kind of file.
4. **Commit it in parts, then apply it whole.** Chosen. No size can fail, parts use the same credits as files, and the
   logic is in `legate-core`, where the simulator runs it with a limit of 1 KiB. Without parts, 194 of 300 seeds fail.

The record of 40 MB, stored by f27a6de, drained within 8 s after the upgraded cluster was up. Retirement no longer writes
a row for each lease: a retired site's rows read as the primary's.

## Stalls

The detector looks at stored outboxes and not at the sending code, so that it also finds a hang. Three simpler rules
were rejected on paper:

| Rule | Wrong when |
|---|---|
| The oldest record is older than a minute | Any backlog drains |
| No bytes were sent for a minute | The same bytes are refused again and again, as in this bug |
| No acknowledgement came for a minute | One large pack is on its way, or the project waits for credit |
