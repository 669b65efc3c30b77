# A catalog with two histories stayed stopped

**Found by** the developers, who are models.

**Symptom.** A site was [rolled back during a cut](bug-rollback-reuses-numbers.md) and changed the catalog. No change of the catalog reached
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
| The primary started another recovery, and both sites waited for each other | [Old evidence starts none](bug-resume-starts-recoveries.md#with-two-replicas), and the commands refuse until the primary has recovered. |

A tester, a model, found that `cb048308` erased a project's last copy: the primary lost the project's restoration in a rollback and purged it again,
and its purged row counted as present. A project that is deleted only in the primary's catalog must now be rescued too, even if the deletion was intended.

**Open.** The catalog changes that a rolled-back primary lost are discarded, including revocations, so the operator must repeat them. An ID that was
issued twice stays ambiguous in reviews, and in webhooks that a rolled-back replica created (read).

Also open, from the same tester: after a replacement, a project's lifecycle and its writability can disagree. A project whose archiving or deletion
was discarded reports `archived=false` but refuses pushes, until a `PATCH` with `archived=false`. One whose unarchiving was discarded reports
`archived=true` but accepts pushes. `legate site verify` detects neither. The projects' `SetClosed` records are recovered while the catalog's records
are discarded, and `ProjectInitializer` does not reconcile them. It was found too late for a fix, and has no test.

**Cost.** One incarnation of each replica that differs, which is unavailable meanwhile. The primary writes one empty record for each catalog version that it lost.

**Test.** `CatalogRollbackTest`. It replaces an expected failure that checked only the exit code of `legate site resume`.
