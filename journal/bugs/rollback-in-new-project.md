# A rollback went unnoticed if the lost writes were in a new project

**Found by** an independent tester, a model, in [the first fix](rollback-reuses-numbers.md).

**Symptom.** The replica became ready, served the project without refs, and started no recovery for up to an hour.

**Cause.** The handshake compared only the projects of the old catalog, and took only the site's own lost records as evidence.

**Fix.** A lost record that the site had acknowledged also starts a recovery, which covers the catalog. If a delivery reveals the rollback
first, the stopped project gets a handshake within five seconds. An erased project is no evidence; that race has no test.

**Cost.** A rollback that lost only a peer's records now uses an incarnation too. If the peer's stream rewinds before the startup handshake,
the site can serve old refs for those seconds.

**Test.** `RollbackTest.replicaRecoversWritesInAProjectThatIsNewerThanItsDisk`.
