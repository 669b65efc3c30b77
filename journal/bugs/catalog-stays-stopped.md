# A catalog with two histories stayed stopped

**Found by** the developers, who are models.

**Symptom.** A site was [rolled back during a cut](rollback-reuses-numbers.md) and changed the catalog. No change of the catalog reached
another site again, and `legate site resume` refused every project. A rolled-back replica could stay in its recovery for good, because the
primary's records needed a later catalog version.

**Cause.** Nothing could replace a catalog. One ID can name different users or projects in the two histories, so a project's rescue could
have given its commits to the readers of another.

**Fix.** `legate site recover --use-primary-catalog` makes a recovery erase the replica's catalog and receive the primary's (`CatalogReplacer`).
Creation times tell entities with one ID apart. Each project that the primary lacks must first be rescued into a new private project
(`LostProjects`). The replica's own settings from after the fork are written again (`SavedSettings`). Both commands work during a recovery.

| Option | Result |
|---|---|
| Retire the replica and add another | Rejected from the source: the primary's stopped catalog refuses the retirement, and a retired site's rescue goes by project ID. |
| Empty the replica or restore it from a backup | Rejected from the source: it loses pushes that wait for a catalog version, and an export's reviews cannot be imported. |
| `f47f547d`, with `--discard-project` | Undone. A tester, a model, found the three faults below, and it erased the projects that the primary lacked. |

| Fault of `f47f547d` | Now |
|---|---|
| A discarded project's objects were served under its reused ID | `DISCARD_HISTORY` drops the Git objects too. |
| Settings from before the fork replaced delivered ones | A binary search over record hashes finds the fork. The outbox cannot, because a rollback invalidates its acknowledgements. |
| The primary started another recovery, and both sites waited for each other | [Old evidence starts none](resume-starts-recoveries.md#with-two-replicas), and the commands refuse until the primary has recovered. |

A tester, a model, found that `cb048308` erased a project's last copy: the primary lost the project's restoration in a rollback and purged it again,
and its purged row counted as present. A project that is deleted only in the primary's catalog must now be rescued too, even if the deletion was intended.

The same tester found two more faults.

| Fault | Cause | Fix |
|---|---|---|
| Revoked access returned | The replica had the only copy of the records. | It first sends their revocations to the primary (`LostRevocations`, `RevocationReplayer`). Each lowers the primary's access to the last level of the lost history, once. |
| A project was archived but writable, or the reverse | The project's `SetClosed` records were recovered, and the catalog's discarded. | A lost archiving or deletion archives the project again, and `ProjectInitializer` closes or reopens every project to match the catalog. |

The catalog refuses to remove a last administrator or owner, and their successor may be a lost account. Refusing the replacement
would be final, because a stopped catalog takes no other write. A placeholder user without credentials takes the role instead.

The developers read that `site resume --use-primary-history` at a healthy replica took an undelivered deletion for a lost project, and
froze it. Projects now count as lost only if the catalog has diverged. The command then also succeeds, without an effect, for an undiverged project.

A new tester, a model, found the first two of these faults, and the developers read the others.

| Fault | Fix |
|---|---|
| A lost transfer there and back reverted a later transfer | No transfer is repeated if a user has transferred the project since the rollback. |
| A removed member kept the grants from after the rollback | The removal ends each grant in the organization that the lost history lacked at its end. |
| Revocations in a project that the primary had deleted were skipped | The catalog accepts them, so they hold when the project is restored. |
| The primary's lost purges and deletions of webhooks were discarded | They are repeated, unless the primary has written that setting since the rollback, as it does if it reuses a webhook's ID. |

Another tester, a model, found three regressions in those fixes, which are corrected. A removal ended a grant in a project that the lost
history had transferred. A departure by an omitted groups claim ended later grants; it still does if the user had kept none, because
the record then equals a removal's. The transfer of a deleted project took over another project's former name.

**Open.** Revocations are not repeated before the operator's command, or if they are older than `cluster.recordRetention`.
The primary's lost edits of webhooks, including deactivations, are discarded, so a deactivated hook sends events again.
`LostRevocations` lists only deletions of webhooks; no fix was tried, and `RevocationReplayerTest.repeatsEditOfWebhook` is expected to fail. An ID that was issued twice stays ambiguous in
reviews, and in webhooks that a rolled-back replica created (read).

**Cost.** One incarnation of each replica that differs, which is unavailable meanwhile. The primary writes one empty record for each catalog version that it lost.
A lost revocation also removes equal access that the primary granted after its rollback.

**Test.** `CatalogRollbackTest` and `RevocationReplayerTest`. The cases for the last two tables, and for the erased last copy, failed before their fixes.
