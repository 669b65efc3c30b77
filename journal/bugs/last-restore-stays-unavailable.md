# A primary's 21st restore stayed unavailable without its replica

- **Found by** a tester, a model.
- **Symptom:** the primary refused `site retire` for a lost replica, so its recovery never ended, and its projects could not be exported.
- **Cause:** the check that keeps a writable site from exceeding 20 incarnations also refused decisions about a recovery in progress.
- **Fix:** it applies only to the start of a recovery, and the count 0 is always valid. The recovery ends without the replica. A read-only
  primary cannot record the retirement, so the command says that and exits with 1.
- **Cost:** none.
- **Test:** `RestoreCountTest.primaryBeyondTheLimitServesReadsWithoutItsLostReplica`.
