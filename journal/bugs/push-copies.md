# A copy of a push applied twice, and two equal deletions were both acknowledged

**Found by** the developers, and reproduced and extended by independent testers. All are models.

**Symptoms.** A delayed copy recreated a deleted branch, or reported a refusal of a push that had applied: with a custom
`http.userAgent`, after four generations had ended, or after 30 minutes. Two clones of one user deleted a branch with
`--force-with-lease` at once, and both succeeded.

**Cause.** Git was recognized only by its user agent, and an outcome only within four [generations](../request-table.md).

**Fix.**

- Every HTTP advertisement carries the generation. Git 2.29 or later is also recognized by the form of its capability list.
- The outcome of the latest run of a push also matches in [one later generation](reruns-never-succeed.md) with its residue, for 24 hours.
- The copy of a deletion is never acknowledged.

**Cost.** A user who runs an equal push again after exactly 4, 8, … generations is told to run it once more. Git's repeat of a
deletion reports `outcome unknown`. Outcomes stay 48 times as long. Longer is not safe yet, because a project move indexes them in one command.

**Tests.** `ProxiedPushTest`: `acknowledgesRepeatByGitWithCustomUserAgent`, `delayedCopyHasNoEffectAfterAnyNumberOfRefusals` and
`acknowledgesOnlyOneOfTwoEqualDeletions`. `RequestTableTest.admitsTheNextRunOfAPushThatMayBeALateCopy`.

## Not bugs

In each case a copy and a new push are the same bytes. The guarantees state them, and `RequestTableTest` checks the first two.

- **Two concurrent equal creations or updates** of one user are the same bytes as a push and Git's repeat of it. Both are acknowledged while
  the ref has the pushed value. That is the result of a serial order: had the second push started after the first, Git would have
  found the ref up to date and exited with 0, also with `--force-with-lease=NAME:`. A second deletion fails in every order, which is why it
  is unknown. A lock that is built on creating a ref needs a distinct commit for each client, on any Git server.
- **A copy after 24 hours** counts as new.
- **Five runs of one push** include two with the same two bits. One of them must be forgotten, or the user could never push it again.
  We forget each run but the latest after four generations, because the user has since asked for the same effect again.
- **JGit and libgit2** request neither `report-status-v2` nor, reliably, the two bits. Treating their equal pushes as copies would fail
  ordinary retries, so each counts as new. A proxy must not repeat their requests, and the HAProxy example does not.
