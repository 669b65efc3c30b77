# A large forwarded push failed after its project had moved to another shard

**Found by** a tester, a model, in a load run with project moves and node faults.

**Symptom.** The project moved at the user's site while the pack crossed the link. If the pack then had to be sent again, Git got status 500.

**Cause.** No record of the sending site names the pack of a forwarded push, so the move did not copy it. The second send read the new shard's directory.

**Fix.** Each send links a missing file from the node's other shards. A file that still cannot be read refuses that attempt, and the routing
settles the earlier ones as after any refusal.

**Cost.** One `stat` for each file of a forwarded command. A small push has no file.

**Test.** `ProjectMoveTest.forwardedPackIsSentAgainAfterBothSitesMoveTheProject`, which failed before the fix. No test covers the unreadable file.
