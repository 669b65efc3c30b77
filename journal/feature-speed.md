# The speed of features beside push and fetch

`scripts/benchmark features` runs one site of three nodes and one client on one machine, here an 8-core AMD EPYC VM. Times are the
client's, in ms.

## Search, the dashboard and comments

The review benchmark had shown searches of up to 194 ms with 10,000 open reviews. The guess was that queries were too slow. They were
not: with 300 samples after a warm-up, the unchanged code had a p99 of at most 34 ms. One slow case was the first search after a burst of
writes, which flushed up to a minute of documents.

`features --sizes 10000 --reviews-only --samples 200`, the three builds alternately, three times:

| | Before | Background flush, and loading only the returned page | Also filling the heap newest first |
|---|---|---|---|
| First search of each JVM, median | 575, 570, 460 | 175, 164, 155 | 171, 148, 158 |
| Search for one review, p99 | 19, 15, 14 | 16, 11, 13 | 20, 12, 13 |
| Search that matches all, p99 | 21, 20, 19 | 22, 13, 18 | 26, 16, 14 |
| Dashboard, p99 | 35, 25, 24 | 27, 18, 24 | 35, 21, 19 |
| Comment (unchanged code), p99 | 28, 22, 21 | 24, 15, 19 | 31, 17, 15 |

Only the first row differs by more than the comment's does. The two changes of the middle column were not timed apart. Loading a page
for each shard was 18% of the search's CPU samples, which is the only evidence for that change. The third column gained nothing and was
dropped. A JVM's first search is still slow.

The review benchmark itself, with six barely warm nodes on the same 8 cores and 25 samples, still misses 50 ms. The slowest samples of
its second round were 143 for a search for one review, 35 for all, 66 for the dashboard and 51 for a comment. Before, on another VM and
with other JVM options, they were 186, 65, 60 and 46. Each is one run, and the cause of the remaining outliers was not found. Collector
pauses reached 114 ms in a profiled run with the old options.

## Everything else

A size of N is N files, N merges (3N commits), N branches, N pushes to one branch, N open reviews and an LFS object of 16N KiB. Medians
of one run with `--time-limit 500ms`, so the slow rows have three samples. The last column is a later run, with other work merged.

| | 1,000 | 10,000 | 10,000, after |
|---|---|---|---|
| Project, file, commit, commit list, ref history, leases, audit log (REST and pages) | 3–7 | 4–8 | 2–8 |
| List of reviews | 12 | 14 | 13 |
| Lists of branches and refs | 5–8 | 16–18 | 14–24 |
| Recursive tree | 13 | 128 | 89 |
| Blame | 28 | 275 | 282 |
| History of a path (REST, page) | 40, 43 | 395, 352 | 376, 395 |
| Comparison of N commits (REST, page) | 52, 41 | 131, 131 | 187, 211 |
| Audit log by actor, by flag, with no match | 22, 21 | 281, 275 | 39, 48 |
| `legate project list` | 1,638 | 1,718 | 1,426 |
| `git ls-remote` over SSH | 53 | 62 | 73 |
| Clone over SSH, over HTTP | 547, 412 | 4,575, 4,162 | 4,082, 4,342 |
| Export of the repository | 2,370 | 8,462 | 8,327 |
| Export of about 80, and 530, reviews | 3,877 | 15,909 | 3,865 (510 reviews) |
| Import | 5,988 | Not completed | Not completed |
| LFS push, fetch | 485, 163 | Not reached | 2,014, 1,216 (outside the benchmark, on a busy 32-core machine) |

- **Audit log.** It rendered each record, and read its revocations, before it applied the filter.
- **Export.** It made four requests for each review in sequence. Eight reviews are now in flight.
- **Comparison.** It now uses the reviews' merge base, which is right under skewed commit times. That first parsed the commits twice,
  which the last column shows. The two walks now share them; this was not timed again.
- **Start-up.** `legate project list`, alternately, in s: 2.24, 2.04, 2.20 before; 1.76, 1.77, 1.55 when picocli reflects on only the
  named command; 1.52, 1.45, 1.48 with a class data archive too.
- **Import.** Git compares each refspec with every local and remote ref, while the server needs 45 ms for 500 refs. A wildcard refspec
  does not avoid that, because the HTTP helper expands it: 5,000 branches took 35 s instead of 74. Pushing from a repository without refs
  is simpler: 2,000 branches took 6.9, 6.0 and 5.9 s instead of 16.3 and 14.4, on the busy 32-core machine. The third old run failed on a
  work directory that an aborted run had left. The remote refs kept the cost quadratic; see below.
- **Blame and the history of a path** compare trees along the whole history. They would need changed-path filters, and are unchanged.

## Importing many refs

Each `git push` of 500 refs downloads the project's refs and compares every refspec with them. Larger batches do not
change that product. The importer now sends the push requests itself, with packs from `git pack-objects`. One `git rev-list`
gives the boundary of every batch, so no batch names the refs of earlier ones.

Seconds for `legate project import` of a local repository with one commit for each branch. Old and new commands
alternated against one three-node site, on a saturated 32-core machine.

| Branches | Before | After |
|---|---|---|
| 2,000 | 7.1, 7.2, 5.3 | 6.2, 4.6, 3.4 |
| 20,000 | 298, 331, 265 | 12.4, 13.0, 10.5 |
| 200,000 | Not run | 166 |

Ten times the branches took 14 times as long at the end, under a varying load. The likely cause is that `git pack-objects` still
walks the history between a batch's boundary commits; it was not profiled.
