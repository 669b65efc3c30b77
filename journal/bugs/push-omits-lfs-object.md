# A push was acknowledged without its LFS object

**Found by** a tester (a model), on real processes.

**Symptom.** The primary acknowledges a push with an LFS file, and is lost before the replica has it. The user repeats `git push` at the promoted
site, which acknowledged it. A new clone could not check the file out.

**Cause.** git-lfs uploads nothing for commits that a remote-tracking ref reaches, and Legate did not check the pointers of a push.

**Fix.** The ingest marks the blobs that are pointers, and `LfsPointerCheck` refuses a push that adds one whose object the project lacks. The refusal names
`git lfs push --all`. A pointer that the project stores already passes, so a history without its objects blocks no later push.

**Cost.** Each pushed blob below 1 KiB is copied once and matched against a pattern. Only a push that seems to lack an object reads the shard again. A replica then
also waits for the primary's records. The first version did not, and refused an object that `lfs.url` had sent to the primary, and every project whose `.lfsconfig` names
another server. Such a project is now not checked. A server that only the client's own configuration names needs `-o allow-missing-lfs`.

**Test.** `LfsPointerTest`. It skips the upload with `--no-verify` instead of a promotion.
