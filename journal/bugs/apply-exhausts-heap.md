# Committed pushes exhausted the heap at every start

**Found by:** an independent tester, a model.

**Symptom:** Fourteen concurrent pushes, each of 500 branches whose reviews had long descriptions, ended all three nodes with
`OutOfMemoryError`, and again at each restart.

**Cause:** Each push wrote a record of 30 MB. A node kept the rows and records of up to eight entries until one write, and an
entry is bounded only by the size of its commands. All shards could do so at once.

**Fix:** The applier counts the bytes that commands read and append, and writes after 1 MiB, even inside an entry. Such a
write includes a row with the results so far, from which a restart or the receiver of a snapshot continues. Only one shard of
a process at a time holds more than 2 MiB. Smaller entries would not have helped the logs that exist.

**Cost:** Large commands of different shards wait for each other. A reader can see the first commands of a committed entry
without the last.

**Test:** `ShardApplierTest`.
