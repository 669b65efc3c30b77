# A project move spread the leader's loss of objects

**Found by** a developer, a model, in the source. It was not reproduced on a cluster.

**Cause.** A move gives every node the leader's packs. Objects that an earlier build's repack had dropped on that
node alone were then lost on all.

**Fix.** The leader first walks the refs, and copies missing objects from another node. The move waits while no other node answers.

**Cost.** One walk of the project's history for each move.

**Test.** `DamagedPackTest.copiesMissingObjectsBeforeItReturns`, which covers the step but not its caller.
