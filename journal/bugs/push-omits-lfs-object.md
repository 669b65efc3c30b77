# A push is acknowledged without its LFS object (open)

**Found by** a tester (a model), on real processes.

**Symptom.** The primary acknowledges a push with an LFS file, and is lost before the replica has it. The user repeats `git push` at the promoted
site, which acknowledges it. A new clone cannot check the file out. A `git fetch` before the second push avoids this.

**Likely cause.** git-lfs uploads nothing for commits that a remote-tracking ref reaches, and Legate does not check the pointers of a push.

**Fix.** No fix tried.

**Test.** `LfsDefectsTest.refusesPushOfAPointerWhoseObjectTheSiteLacks` is expected to fail. It skips the upload with `--no-verify` instead of a
promotion.
