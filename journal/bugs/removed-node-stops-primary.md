# A removed node can stop the live primary

- **Found by:** An independent tester, which was a model.
- **Symptom:** An operator runs `force-recovery --accept-data-loss` on a removed node's old disk, names the live nodes as lost, and starts it.
  If the replica restarts while it reaches no live node of the primary, it accepts the removed node as the primary's next incarnation.
  The live nodes then refuse requests with "was replaced by its incarnation 1".
- **Cause:** `PeerLink` keeps the peer's removed nodes only in memory.
- **Not fixed:** Storing them would refuse a restore onto a removed name permanently, because a restart of the replica is the only way to
  [readmit that name](peer-refuses-restored-node.md). Automatic readmission was tried there, and was worse. A fix needs both stored
  removals and an operator's command that readmits a name.
- **Mitigation:** Erase a removed node's data directory.
- **Test:** `ReplacedSiteTest.removedNodeCannotReplacePrimaryAfterReplicaRestart`, which is expected to fail.

**Fixed.** A removed node's data can only become a restored site, which is detached and replaces nothing until an operator promotes it.
