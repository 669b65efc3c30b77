# One specification for each project

## Problem

The catalog and a project are in different shards, so no command changes both. Five components carried parts of the catalog to the
projects. A model labelled 22 of the 291 bug files with this cause. Each component had its own way to repeat its work and to lose a race:

| Component | Carried | Repeated by | Missed |
|---|---|---|---|
| `ProjectInitializer` | Creation, sites, retirements; lifecycles after a restore | A cursor over IDs | [Deleted projects](bugs/undeleted-project-sites.md), [a restored cursor](bugs/backup-splits-retirement.md) |
| `ProjectCloser` | Closing and reopening | An index of closing projects; nothing for a reopening | A reopening that a crash interrupted stayed read-only until the user repeated it (read). |
| `LifecycleRepair` | Lifecycles during a recovery | The recovery | [Projects that the shard lacked](bugs/deletions-prolong-backup.md) |
| `LeaseDefaults` | An organization's owners of scopes | A second cursor over IDs, a list of inactive projects and a transfer version | [Transferred and unarchived projects](bugs/lease-default-skips-projects.md) |
| `DefaultBranches` | The rule of a new default branch | Nothing | [A new project in a cut](bugs/new-project-default-branch-unprotected.md) |

Both cursors assumed that IDs grow. An ID starts with its site's index, so that ends when the primary role returns to an earlier site.

## Design

- `ProjectSpec` is all that the catalog requires of a project: its sites, the retired ones, whether it is closed, and the branch that its
  first record protects. `ProjectSpecs` derives it, and the command `apply_spec` emits only the differences.
- `Project.spec_version` is the catalog version of the last change. A shard ignores the lifecycle of a lower version. The lists of
  sites only grow, so they need no version.
- The catalog indexes projects by that version. A cursor (`ProjectBatch`) follows the index, and scans all projects once when something
  changes that concerns all of them: the sites, or the primary's incarnation. A project that is created during the scan is in the index.
- `ProjectReconciler` serves a waiting request, the background cursor and a recovery with the same command.

[Rulesets](rulesets.md) later added their merge conditions. To add a field, put it in `ProjectSpec`, derive it in `createSpec`, and name its inputs in `changesSpec` or in the cursor's generation.

## Options

| Option | Result |
|---|---|
| Iterate in creation order | It needs an index that old projects lack, and still misses later changes. The index by version covers both, and old projects need no row. |
| Version a specification by the catalog version at which it was read | The earlier `lifecycle_version`. The catalog is no snapshot, so two readers can give different states one version, and the reader needed a retry loop. A stored version is read with its project. |
| Store the whole specification in each project's row | `site add` would rewrite 14,000 rows and their indexes in the catalog's stream. |
| Separate commands for creation, retirement and closing | A missing archived project was created open and then closed. One command creates it closed. |

None of these was built; they were rejected from the source.

## What stayed outside the command

The plan was to absorb all five components. Two did not fit, for one reason: moving a lease needs a round trip, and is refused in a cut.

- **A new default branch** must be protected before it is the default. With the catalog first, a cut would leave a default branch that a
  replica can force-push, and a specification that cannot be applied would also block the project's archiving. A "requested" field
  in the catalog avoids that, but needs a second catalog write, a withdrawal after each refusal, and a fence against a concurrent
  reconciler. That is more code than `DefaultBranches`, which therefore stays: it is one user's request, with no background work.
- **Lease defaults** use the same cursor, one for each default, and then an ordinary grant. Each project keeps a copy of the default that it
  received, so "once" holds after a restore and under another primary. The cursors of format 5 tell which projects had it before.

## Cost

A recovering primary evaluates one command for each project before it accepts writes. It evaluated two for each project that was ever
updated, and then up to three for each project in the background. A lease default writes one more record in each project. Nothing was timed.

## Tests

`ProjectSpecsTest`; `ChangeDuringBackupTest`, `ProjectLifecycleTest` and `AddedSiteTest` passed unchanged.
`ProjectSettingsAcrossSitesTest.leaseDefaultKeepsALaterRecallThroughArchiving` covers the copy. No test has IDs that decrease, or a cursor of
format 5 that has passed a project.
