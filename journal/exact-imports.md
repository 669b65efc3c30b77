# An import's exit status is a comparison

Five import bugs had been fixed one at a time, and a tester, which was a model, then found two more: an import exited with 0 although the project
lacked LFS objects, or kept a branch that the source had deleted. The cause was shared. The importer listed what it had to push, and
took "nothing left to push" for "equal".

## The design

The importer is now a loop: compare the project with the source, return if they are equal, and otherwise copy. Success has one exit, behind the comparison of
refs in both directions, `HEAD` and LFS objects. The server guarantees the history of each ref. So a fault of the copy, or a setting that we did not
think of, costs a failure and never a wrong success. A source that changes meanwhile is copied again, three times at most.

Going through what a clone can see found these further differences, by reading:

| Difference | Now |
|---|---|
| `HEAD` changed after the first import, or is detached | Followed, or refused |
| A user's `refs/tmp/work` or `refs/users/asha/wip` was dropped as a host's ref | Only the hosts' exact forms are left out |
| `refs/rescue/*` of another Legate was dropped, although it is users' work | Refused without `--keep-host-refs` |
| A resumed fetch from a shallow source skips refs, and exits with 0 | Refused |
| `info/grafts` | Refused: a local clone gets the true parents, which the source does not show |
| `url.*.insteadOf` could make Git verify another repository than the one pushed to | The importer lists the project itself |
| A provisional branch has its name only for its creator | The importer creates none, and refuses while its user has one |
| `lfs.allowIncompletePush`, `lfs.skipDownloadErrors` | The importer asks the server, and uploads the files itself |

## LFS objects without a clone

Only the objects show which LFS files the refs need.

| Option | Judgment |
|---|---|
| Clone on every run | Catching up would read all history again, 8 TB for the intended user. |
| Mark a project as complete, or as skipped (before) | The mark is about the project, so it goes stale, and its absence means nothing. |
| The server scans for pointers | A walk of all history on a serving node for each run. |
| Save the pointers under a digest of the refs (chosen) | The file follows from the source alone. Without it, the importer clones. The server is asked each time. |

## Deleted and rewritten refs

The importer cannot tell a branch that the source deleted from one that a developer has pushed to Legate since. So it fails, and `--force` makes the project
equal. Protection still applies. The old host's refs were first left out by default, because they cannot keep their names. But the commits of an unmerged review exist
nowhere else, and the exit status was 0. They are now kept below `refs/imported`, and follow the source without `--force`, because a host rewrites `refs/pull/N/*` all day.

## The operator's configuration

Ignoring it entirely would lose credentials, proxies and `safe.directory`. So commands that stay inside the clone run without any, and those that reach
another repository run with it and eight overrides.

## Issue numbers

Git has no trace of an issue, so the exact answer needs the old host's API (`--issues-from`) or the operator. Guessing an API's address from a Git URL would send
a token to a place that nobody named. By default the importer scans messages, which is where a reused number does harm. A false match only makes the numbers longer.
That still missed an issue which only a wiki or a chat mentions, so a source that may have issues is now refused without one of the options. Telling the hosts apart by Git's
`agent` capability was rejected: Gitea sends that of plain Git.
`--issues-from` was tested against a mock, not against GitHub.

## An unborn `HEAD`

`git ls-remote` does not show its name, so the importer clones a source without branches, which costs nothing. A project with branches cannot have an unborn `HEAD`, so such a
source is refused. The test of this change showed another fault: the first batch of 500 refs could lack the default branch, and its first branch was then protected as the default.

## Odd objects

Git's server checks nothing by default, but duplicate tree entries and names such as `.git` attack reviewers and clones. Author and committer lines name no object, so any
arrangement of them is accepted. One exception came from JGit's source: it takes any line after the tree that starts with "p" for a parent. The
required author line had hidden that, and such a commit stays refused. JGit's own skip list was not used, because it also skips a missing `tree` header.

Allowed IDs are site settings rather than configuration, so they need no restart and are in the audit log. They are not kept for each project: an ID is its content, and one
list then serves an import of thousands of repositories.

## Many tags

A push lists the stored objects that it needs, so that other sites can check them, and 20,001 tags exceeded the limit of 20,000. From 10,000 on, ingest now walks the history and
drops each commit that another listed one reaches, which leaves one ID for tags along a branch. The limit for unrelated commits rose to 100,000, which take 2.2 MB of a 4 MiB command.
