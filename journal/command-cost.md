# Bounding what one command reads

A reply read every comment of its review inside the state machine, so 7,800 long comments stopped every copy of the shard. A reading of
all handlers found these other scans.

| Scan | Now |
|---|---|
| A reply read all comments | It reads one summary row for each thread. |
| A branch deletion rewrote all reviews that the branch ever had | It closes the open ones, at most 50. |
| A merge loaded all statuses of the head | It streams them from the newest until each requirement is decided, at most 10,000. |
| Trimming held 2,000 records of any size | A stage stops at 8 MiB. |
| Purging listed all reviews; a snapshot listed all old keys and all reviews | Both delete in steps, and each chunk indexes its own rows. |
| Deleting a team or a membership removed all its grants | A command removes about 1,000 and returns the next step, which the caller runs. The team or membership goes last, so an interrupted deletion is visible and can be repeated. |
| A project's change rewrote a row for each grant; a review's row grew with each voter | Both counts have limits. |

Limits multiply: 500 commits of a stack can each match reviews of 200 KB. Instead of an index for each such product, `LimitedReader`
refuses a user's command after 64 MiB or 1,000,000 rows. It cannot apply to a peer's record, which must never be refused, so apply code
must read only in proportion to the record.

`CommandCostTest` runs each kind of command, and its delivery, on projects with 2 and with 200 of everything. The larger may read no more
rows. It fails for a kind without a measurement.

An acknowledgement still reads one small index row for each record that it newly covers, in constant memory.
