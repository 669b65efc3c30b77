# A repack dropped the objects of a damaged index

- **Found by** an independent tester, a model.
- **Symptom:** after a sector of a mapped pack index was zeroed, a repack wrote a valid pack without those objects. No scrub noticed,
  and a project move gave that pack to every node.
- **Cause:** a mapped index was verified only when it was loaded, and the repack took an ID that it could not find for a pruned one. The
  pack that a node sends for another's repair had the same flaw.
- **Fix:** listing a pack's objects verifies its index first. Before a repack replaces its inputs, it verifies their indexes again and
  requires each of their objects to be in an output or to have a tombstone.
- **Cost:** a repack reads the indexes of its inputs at least twice more.
- **Tests:** `DamagedPackTest.repackStartsARepairIfAnIndexIsDamaged`, `nodeWithADamagedIndexIsNoSourceOfARepair`.
