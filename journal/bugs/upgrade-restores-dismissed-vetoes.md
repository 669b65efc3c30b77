# The upgrade made dismissed vetoes of format 6 count again

**Found by** a tester (a model).

**Symptom.** A review was mergeable before the upgrade. Afterwards its dismissed request for changes blocked it, once the dismissal's record had left the log.

**Cause.** Format 7 ignores a dismissal whose administrator may have been revoked. Format 6 did not store that user, so the check asked about user 0.

**Fix.** A dismissal without a user always counts, as it did in its release.

**Test.** `VotesTest.dismissalWithoutAnAdministratorAsInFormat6CannotBeRevoked`, which failed before the fix.
