# A sign-in's groups were ignored, or applied after it had returned

- **Found by:** CI, twice, in `SingleSignOnTest`, and an independent tester, which was a model.
- **Symptoms:** A user was not in the team of the group that the latest sign-in had reported.

| Cause | Fix | Test |
|---|---|---|
| A report is often delivered twice, by the sign-in and by the periodic task. The repeat stored the catalog version *after* the report's own changes. The next sign-in then did not count as following it, and lost to its time if the provider's clock had been ahead. | A repeat leaves the counters alone. | `SingleSignOnTest.repeatedReportDoesNotSupersedeTheNextSignIn` |
| If both deliveries ran at once, one lost the compare-and-set of the counters. If that was the sign-in's, it returned before the team had changed. | The loser reads the counters again, and completes the report too. | None of its own: no fault holds a node between its read and its write. |
| The counters and the memberships were separate commands, so an older report could change a team after a newer one. | Each command names its report's counter, and is refused once that has changed. | `CatalogStateMachineTest.appliesOnlyTheLatestSignInAndRecordsItsTimeInTheRevocation` |
| An older report reached the primary first and removed the user. The newer one took that for an owner's removal, which it must not undo. | The revocation has the sign-in's time, and yields to a later sign-in. | `SingleSignOnTest.undoesRemovalByAnEarlierSignInOfTheSameCut` |

Both cluster tests failed without the fix, the first with CI's output. CI's runs left no logs, so it is unknown which of the first two causes they met.

Keeping the mirror's removals in site-local rows was rejected, because a switchover would lose them.

**Limit.** Direct grants that the older sign-in ended stay ended, as they would without a cut. **Cost:** a field in the command, the change and the revocation.
