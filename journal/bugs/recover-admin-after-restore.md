# `recover-admin` and `site recover` each required the other

**Found by** an independent tester, a model.

**Symptom.** At a restored site without peers, an operator whose token was newer than the backup could run neither.

**Cause.** A token needs an ID, an ID needs the incarnation, and the incarnation needs the restore count, which only a token could state.

**Fix.** `legate node recover-admin` takes `--restores-since-backup`, and the refusal says so. A primary with a lost replica had the same cycle with
`site retire`, so the command also takes `--retire-lost-site`.

**Cost.** None.

**Test.** `RestoreWithoutPeersTest`. The tester's script does not pass the new option, so it still fails.
