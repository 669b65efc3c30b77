# Reviews and access move in from Gerrit and GitHub

## The problem

A trial by a model in the role of a new customer imported a real Gerrit repository. It lost all 2,619 changes and 16,259 votes, and an ordinary writer could then force-push the release branch.

## Where the old host is read

The command reads both hosts into one model, `SourceReview`, and the primary stores batches of it. The server still never connects to the old host, so it needs no credentials for it.

| How a review is written | Judgment |
|---|---|
| Replay its history through the API | The authors and dates are wrong, webhooks fire, and each comment is a commit. |
| Ordinary review changes in a record with a flag | Every reader of the log must remember the flag: webhooks, email, Gerrit's event stream, the merge workers, and each future one. |
| Separate tables for imported reviews | Every page and API would need a second path, and an open review could not continue. |
| A new kind of change that embeds ordinary ones (chosen) | Readers of the log do not see it. The ordinary code applies it, so search, snapshots and backups needed no change, and `core.review` gained ten lines. |

The state machine computes the difference between the whole review at its source and the stored one. So a repeat writes nothing, and there is no cursor to lose. A rescue exports the orphan's
review from its rows and imports that, which is one path for both the log and the rebuilt rows.

A stamp of the old host has no site. The first plan gave it the importing site's name, but the key of an event includes the site, so an import after a failover would have repeated every event.

## What an import's own pushes did

The pushes of a second pass broke the first design on paper. A push to a source branch added a revision by the importing user, and a push to the target marked changes as merged by that user. The review then counted as edited in Legate,
and its import failed. An import's pushes now carry a flag, and leave alone each review that still follows its source. `RevisionAnalyzer` could not compute the facts for the same reason: it takes the pusher for a contributor, so the administrator's
own approval would not have counted.

The times of an imported branch's history are those of the import, and the default branch is pushed first. So `develop` looked like a young topic branch, and a release's pull request from it would have moved
all its open reviews to `main`. An imported branch now always counts as long-lived.

## Votes

An imported approval is only text in a revision and a comment, so no rule can count it. A veto that silently stops blocking is not safe, so the veto of a known user is also stored as a vote of the kind that format 5 wrote. Its user can replace that
and an administrator can dismiss it, without new code.

## Users without an account

The first version only printed a warning: an unmapped author could approve their own review under their new account, and an unmapped user's veto did not block.

| For an unknown author | Judgment |
|---|---|
| Block the review until the author is mapped | An author who has left can never be mapped, and the map no longer applies once the review was edited in Legate. |
| An administrator names the author later | It needs a new command and a new kind of edit, and trusts a guess. |
| Compare the approver's address with the commits' | Addresses change when a company moves hosts, so it fails open. |
| One more approval for each unknown contributor (chosen) | At most that many approvers are those users, so the rule holds whoever they are. It needs no state. |

An unknown user's veto is now an ordinary imported veto with the user ID 0. Registers are keyed by that ID, which showed two traps: all such vetoes counted as one user's, and a label's value also has the voter 0, so adding
a label would have replaced a dismissal.

A required status without a named reporter had the same hole, and gets the same rule: a success from one more account. Counting only named reporters is also safe, but only an administrator could then unblock the review.

## What Gerrit hides

A change that turned private after its import made the next pass fail, and stayed readable. Deleting the review would need a new kind of change that every reader of the log understands, and would lose comments from Legate.
A flag that hides it would need a check in every page, API, search and advertisement. The import instead writes a redacted state through its ordinary path, and the source still has everything to restore it. The history of the deleted
`refs/imported` refs names its commits, so it is for administrators only.

The objects first stayed until a prune, which is months, and any reader could fetch them by ID.

| Option | Judgment |
|---|---|
| Check the wanted IDs of a fetch | Pages, archives and the API read objects too. Only the object reader sees all of them. |
| Refuse them in the reader, and never prune | A later push can make one reachable, and its branch would be withheld. |
| An ordinary [purge](secret-purge.md) | It rewrites each node's database, and refuses the author's own push of that commit forever. A replica that gets it before the redacted review replaces the revision itself, and the review then counts as edited. |
| A purge that replaces no revision, erases no file, and ends when no site has the objects (chosen) | Reads are refused at once, and nothing remains afterwards. |

The server derives the objects from the refs' history, so each pass repeats an interrupted purge without a cursor. A walk of all history excludes what anything public reaches, such as the parent of a public
change or an equal file. That took 15 to 20 s for the real repository on starved cores.

The first version made the pass wait up to a minute for the purge's end, on the guess that it takes seconds. The worker pauses for five times its last attempt, and a purge lasted over three minutes. A change became public
again meanwhile, and three passes in a row failed, for `master` too, because a refused object refuses its whole batch. The command now does not wait, and lifts its pending purges if a push is refused.

`refs/meta/config` is left out for the same reason: Legate has no permission for one ref, and reads the file only at the source.

## Numbers

An imported number is not in any block. If a replica had issued it in a cut, its record would later stop the project's stream. A confirmed skip is not enough, because the replica's earlier records may still be in its backlog, so the primary also
fetches those first. Each node remembers that for ten minutes, which saves a round trip for each batch.

## A missing commit

Storing the real ID without its object would have made scrubbing, repair and snapshots report a lost object forever. A purge already replaces a head with an empty commit, so an import does the same and keeps the real ID beside it.

## The check against a real repository

A separate script read the refs of `GerritCodeReview/plugins_replication` and compared them with the replica's API: 1,274 changes, 3,669 revisions, 4,559 votes, and 7,004 inline comments in 3,028 threads.

| Run | Changes that differed | Cause |
|---|---|---|
| First | 54 | The reader looked notes up by the patch sets' commits. A comment on the parent side is in a note named after the *parent*, so 176 were lost without an error. The generated test data had the same wrong assumption. A few of the 54 were the script's own handling of old dates. |
| Second | 3 | The script expected "Gerrit User N", and the import had found real names in other commits of those changes. |

The repository's public mirror has eight changes that are still private. Importing them by default would show them to every reader, so the default fails and names them.

The GitHub reader ran only against a mock. Its fields, parameters and statuses were compared by reading with the OpenAPI description of GitHub Enterprise Server 3.19. That description does not have the `merged`, `closed`, `reopened` and
`head_ref_force_pushed` events, so the reader also works without them.

## A move while the source changes

A model that had written none of this followed the manual, with a local copy of the same repository beside a generated All-Projects and All-Users. A script stood in for Gerrit. It made 1,857 changes to the source, before and during 15 passes: new changes,
patch sets, votes, comments, merges, deleted changes, rewritten NoteDb commits, changes that turned private and public, forced and deleted branches and tags, and `git gc`. The nodes were upgraded twice in between.

| Step | Result |
|---|---|
| Passes | The first took 99 s, later ones about 20 s, and two that waited for a purge 97 and 122 s. Three then failed, for [the pending purge](#what-gerrit-hides). After it had ended, one more pass and `--finish` (8 s) succeeded, so only a test covers the fix. |
| A new script compared the refs with the API | No difference in 1,519 changes, 4,201 revisions, 4,798 votes, 7,112 inline comments, and 465 branches and tags. It did not compare the threads' lines or resolution. 53 hidden changes were absent or withheld, and 26 deleted ones were closed. |
| A real open change, at the replica | `git review -d` and `git review` added revision 2. `gerrit review --submit` was refused until another user's +2 and the CI account's `--verified +1`; the author's own did not count. It then merged, and `stream-events` showed each step. |
| A backup of the primary, restored and promoted, and the replica wiped and rejoined | At both sites, only that change and the branches differed from the source, as expected after its merge. |

The comparison's first version reported 159 changes. Most were its own handling of account placeholders and of a removed vote's text. In the others, with six votes, a reviewer had been removed:
the import drops that user's votes only on the patch set of the removal, and keeps the earlier ones as history. The script now expects that.

The trial also found that the import forgot its own rule for a branch that the source had deleted and created again, that a project with an empty `project.config` and no changes got no grants or protection,
and that the API put names with spaces into URLs. All are fixed.

## Access

Gerrit forbids what no rule allows, and Legate allows a writer what no rule protects. A pattern for all branches would cover the sites' own prefixes, so the importer evaluates the rules on each existing branch.
An independent check, by a model, found three ways to more access than Gerrit gave, all with exit status 0: the state `hidden`, a restricted branch that was deleted while its changes remained, and a change that turned private between two passes.

Later branches were open to every writer, although the next release branch is the one that matters. Legate cannot protect all names, and GitHub's REST API shows no patterns. So the import protects each directory
that a Gerrit section names, and each series of versions whose members are all protected. Rules add up, so the pattern gets only what its members share; Gerrit's rule for a new name could have tightened an existing branch.
Taking any prefix before a digit for a series would have made `JIRA-123` protect every ticket's branch.

| What a later pass applies | Judgment |
|---|---|
| Everything, additively | It misses a revocation at the source, and undoes one in Legate. |
| An exact copy | It removes the CI accounts that an administrator prepares during a mirror. |
| What the source has changed since the last pass (chosen) | Both revocations hold, and an unchanged project needs no write. The first version kept its note in the work directory, so an import from another directory granted everything again. The catalog has it now. |

## Mirrors

The flag is in the project's replicated state and not in the catalog, so it is ordered with the pushes that it refuses. Starting a mirror on a live project must not destroy its work. One flag could not do that: the first pass
fails on the difference, and the second sees a mirror and overwrites it. So a mirror is `starting` until one pass has overwritten nothing, and `finished` refuses the forgotten cron job.

A pass of a mirror compares the project with the refs that it fetched, and only the last one lists the source again. Otherwise a busy repository would never succeed.

## Scale

The command, both sites (one node each, 1 GiB of heap) and sometimes a compiler shared three cores of a busy machine, so the rates are rough. Each figure is one run. The generated
changes had one to five patch sets, a CI vote on each, and three inline comments on each but the last.

| Run | Result |
|---|---|
| 10,000 changes, 33,432 refs | 94 s: 8 to scan, 38 to push the refs, and 47 for the reviews |
| 100,000 changes, 334,408 refs | Stopped twice and resumed, so there is no total. The pushes took about 15 minutes, mostly beside builds. |
| Its last 90,594 reviews | 422 s with the final comparison: 215 a second, and 400 for the first 62,000, before a compiler started |
| Its peak resident memory | 1.5 GB in the command, without a limit on its heap; 1.9 GB at the primary, and 1.5 GB at the replica |
| 600 local repositories of five changes, unchanged, 16 jobs, 190 ms link | 7.3 s with `--mirror`, and 9.1 s with `--finish`. That predicted 3.5 minutes for 14,000, and [the later run](../docs/performance.md#imports) took 2.9. Their first import took 98 s at 2 ms. |

| Found by these runs | Change |
|---|---|
| The search for `#N` took nine tenths of the command's samples on the real repository, because its pattern ran over every NoteDb commit. | It reads only lines with a `#`. |
| Refs below `refs/imported` were in the cached listing. With 334,000 of them, by calculation, each push would have downloaded over 25 MB, and the listing would not have fit its cache. | They are streamed on request, like review refs. That project's push advertisement has 327 bytes. |

A wrong guess: the rate fell to 80 a second early in the large run, which looked like a cost that grows with the project. It recovered by itself, and was probably other work on those cores.

The command is serial for each repository: it reads a batch, and then waits for the primary. The tree merges that classify a revision were about half of the primary's conversion.
