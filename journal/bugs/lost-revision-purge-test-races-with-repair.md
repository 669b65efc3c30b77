# A test of purges raced with the repair of its lost revision

**Found by** a model, in one run of `LostRevisionPurgeTest` at a load average of 130.

**Symptom.** The set-up deletes a revision's objects at the stopped primary, starts it, and requires a 404 for the blob. It got 200.

**Cause.** The test. A connected site fetches a lost revision from its peers by itself, as `LostRevisionRepairTest` shows, and the request came after that.

**Fix.** The link is cut until the purge has been requested, so the primary always lacks the objects then. The assertions are unchanged.
