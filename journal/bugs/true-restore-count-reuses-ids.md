# A true restore count reused review numbers and IDs

- **Found by** a tester, a model, who followed the runbook.
- **Symptom:** a restore with the true `--restores-since-backup` issued IDs again, after a forced recovery with two survivors, or after
  an earlier count that was too high, as the manual advised in doubt.
- **Cause:** the count assumes one incarnation for each recovery. Each survivor of a forced recovery took its own, and an excessive count
  skips some.
- **Fix:** the first survivor lists all nodes in the catalog, and each node removes itself when it runs. A later survivor starts no
  recovery if it, the lost nodes and its shards' other members are all still listed, because its loss then precedes the new incarnation.
  In any other case it still takes another incarnation, since sharing one could itself reuse IDs.
- **Still open:** the excessive count. The same backup and the same count on empty disks give the same incarnation, and 20 ranges are too
  few for a clock or a random choice. The manual now counts incarnations, and names a count that is always safe. That is no fix.
- **Cost:** one local write for each node after a forced recovery. A lost node's entry remains.
- **Tests:** `RestoreCountTest.forcedRecoveryWithTwoSurvivorsUsesOneIncarnation`, and `exactCountAfterAnExcessiveOneRepeatsNoId`, which
  is expected to fail.

**Fixed.** The [witness](../witness.md) allocates incarnations, so there is no count. See `IncarnationTest`.
