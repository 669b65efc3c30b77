# A salvaged backup without an undelivered pack blocks the rejoin (open)

**Found by** a tester (a model), on real processes.

**Symptom.** The site stayed rejoining, and its status named the failing rescue. Intact pushes of that project were not rescued.

**Likely cause.** The salvaged rows still list the omitted pack, so each lookup of an object throws, and `OrphanUploader` does not treat the commit as missing.

**Fix.** No fix tried.

**Test.** None. It needs a cluster of its own.
