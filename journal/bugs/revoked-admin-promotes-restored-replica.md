# A revoked administrator promoted a restored replica

**Found by** an independent tester, a model.

**Symptom.** A token that was revoked after the replica's backup ran `site promote --lost frankfurt` there. That sealed the live, connected primary.

**Cause.** A detached site authorizes by its own catalog, and the promotion asked no site that was named as lost.

**Fix.** `OperatorCheck` asks every connected site, lost or not. One with a current catalog that is at least as new as the candidate's can refuse the credential. With no such site, the backup's catalog
is all that exists, and decides.

**Cost.** One round trip. An operator whose token no other site knows uses `node recover-admin --promote`.

**Test.** `OutdatedSiteTest.revokedAdministratorCannotPromoteARestoredReplica`.
