# A restored primary recovered from a retired site

**Found by** an independent tester, a model.

**Symptom.** A primary was restored from before a replica's replacement. It finished its recovery with the retired site alone, and
stopped its catalog and projects when the new replica called.

**Cause.** The backup lists the retired site as active, and that site answered and delivered as a current peer.

**Fix.** A site that knows of its retirement refuses the primary's calls, and marks its own. The primary accepts those only for a rescue,
and only after its recovery. `legate site status` tells the administrator to retire the site again.

**Cost.** That command is now needed. The primary's own records are not recovered if only the retired site has them; they stay readable there.

**A site that first returns during the recovery** does not know of its retirement. The developers, who are models, read this, and a test
then stopped a project with it. Peers now name the retired sites in their answers, and the recovering primary refuses the records of
those. It accepts no records until all peers have answered.

**Limit.** If neither the backup nor any site that the primary hears from has the retirement, nothing distinguishes the retired site from
a current one. No fix exists, because the only copy of the retirement was on the lost disks, and a retirement
must work without a peer. A replica that joined after the backup can also call too late. Keep the retired site stopped
until `legate site list` shows every current replica.

**Test.** `RestoreAfterRetirementTest`. Its `retirementThatReachedNoOtherSiteSurvivesTheRestore` is expected to fail.

**Fixed.** A restored primary takes no records until an operator promotes it, and names the sites to continue without. See `RestoreAfterRetirementTest`.
