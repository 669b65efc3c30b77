# Relayed SSH sessions deadlocked over memory

**Found by** an independent tester, a model.

**Symptom.** With four nodes and 135 requests of one user at each, a third of that user's clones failed after 60 s.

**Cause.** A relay in `GitSessions` holds 2 MiB while it waits for 2 MiB at the project's holder, so relays filled the user's
share on every node. `MemoryQueue.resolveDeadlock` sees only one node.

**Fix.** A user's relays have a share of their own. Served sessions wait for no other node, so one can always finish.

**Cost.** One user can hold two shares at a node.

**Test.** `AdmissionTest.servesAUserWhoseRelaysHoldAllThatTheyMay`. No test of the suite has the four nodes.
