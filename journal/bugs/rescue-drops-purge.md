# The rescue of a retired site dropped a purge

**Found by** an independent tester, a model.

**Symptom.** A purge that a replica accepted during a cut never ran at the primary if the replica was retired. A delivered purge of a
retired site could not be deleted.

**Cause.** A purge is a setting of one site. The rescue ignored settings, and only that site could delete one.

**Fix.** A rescued purge becomes a setting of the primary. The primary's deletion of a setting also covers retired sites.

**Cost.** The deletion of a purge is not rescued, because the primary may have requested the same purge. Repeat it there.

**Test.** `RetiredSitePurgeTest`.
