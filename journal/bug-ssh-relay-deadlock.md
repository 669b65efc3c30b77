# Relayed SSH sessions deadlock over memory

**Open.** Found by an independent tester, a model.

**Symptom.** With four nodes and 135 requests of one user at each, a third of that user's clones failed after 60 s.

**Cause.** A relay in `GitSessions` holds 2 MiB while it waits for 2 MiB at the project's holder, so relays can fill the user's
share on every node. `MemoryQueue.resolveDeadlock` sees only one node.

It has no test yet.
