# A repair installed a pack in a project that had left the shard

**Found by** a model, which read the source.

**Symptom.** In a unit test, a project was dropped while a repair copied its objects from another node. Its manifest then named the copied
pack, which so stayed on disk. A prune or a purge during the copy could be undone in the same way.

**Cause.** A repack checks the manifest's tombstone version before it installs its packs. A repair only checked that no snapshot had
replaced the shard.

**Fix.** A repair installs its packs through the same `Inventory` check, and is repeated if that fails.

**Cost.** A repair or a move that overlaps such a change copies the objects again.

**Test.** `RepairRaceTest`, which failed before the fix.
