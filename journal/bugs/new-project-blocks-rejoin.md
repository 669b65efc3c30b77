# The new primary applied a sealed site's new projects

**Found by** an independent tester, a model.

**Symptom.** The former primary had created projects in a cut. When it rejoined, the new primary applied the records of some, and the rejoin never ended.

**Cause.** A site sends the outbox of a copy that it has yet to compare under its new incarnation. The primary had no copy, and so no seal to check. The copy that it built
named the sealed site as its primary, for which the rejoin waited.

**Fix.** An empty copy at the primary accepts records only after a promotion has fenced it, or from the former primary of a handover. A project that still names an earlier primary
is promoted when the rejoin reaches it, which repairs sites that are stuck.

**Rejected.** A check at the sender alone: a delivery is read before it is stamped, and one can wait at the receiver through the promotion.

**Cost.** Each received command names the site's term, about 15 bytes. The repair keeps the sealed records that were applied.

**Test.** `FailoverTest.primaryAcceptsANewProjectOnlyInAPromotionOrFromTheFormerPrimaryOfAHandover`.
