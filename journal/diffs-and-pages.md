# Diffs and pages

## The diff between two revisions

After a rebase, a plain diff of the two heads is mostly other people's work. Two designs were considered:

- Rebase the old revision in memory and diff against the result. The old side is then a file that exists in no commit, so a
  comment on it has no anchor, and a conflict has no useful display. Not built.
- Diff the real heads, and attribute an edit to the rebase if the diff of the two bases has the same edit on lines that neither
  revision touches. Chosen: both sides keep their line numbers, and an ambiguous alignment shows too much, never too little.

The first version selected the touched files with JGit's path filter, which encodes paths as UTF-8. It would have hidden an
author's change to a file with a Latin-1 name. The same cause showed up first as a 404 on that file's page.

## The histogram algorithm is quadratic

The guess was that only its Myers fallback needed a limit. Then a 100,000-line file with every third line changed took **106 s**
to display: each step finds one short common run and scans the rest again. `BoundedDiff` first splits long texts at unique
common lines, and the same page took **0.74 s** (one request each, on a loaded machine). A deadline inside the algorithm was
rejected, because two nodes would then compute different rows for one diff.

## 3,000 files

A page has 100 files. About 1,200 rows are rendered with it, and the other files load as they come into view. The file tree
always lists every file. Syntax highlighting runs in a browser worker, so it costs the server nothing.

With 30,000 files, on a loaded machine, the first request took 1.8 s, later ones 0.4 to 0.5 s, and Chromium loaded the page in
1.5 s. The tree is then most of a 4.8 MB response.

The browser tests found two bugs that no HTTP test would have. Lazily loaded files pushed the selected file out of view, so the
script now anchors the scroll position itself. And saving a draft emptied the **Review** button.

## Measuring

`scripts/benchmark pages --cores 3`, on a virtual machine with 8 AMD EPYC cores. Two early results were wrong:

- The first view of a 3,000-file diff seemed to take 15 to 30 ms. The REST call that opened the review had filled the cache. The
  benchmark now times a newly pushed revision, which takes 0.7 to 1.0 s. That is the slowest page.
- The client did not ask for gzip, as browsers do, which left out a cost of Legate's. Without it, the usual diff had a p50 of 7 to
  9 ms and the large one 17 to 23 ms.

For the first view, comparing files on other threads while the request's thread reads blobs gained nothing, and was dropped:

| Version, in the order run | Three first views, ms |
|---|---|
| Concurrent | 687, 852, 854 |
| Serial | 774, 808, 993 |
| Concurrent | 1,192, 932, 967 |

So the cost is probably in reading the 6,000 blobs, which was not profiled. Not tried: counting lines only for the 100 displayed
files, which would remove the totals from the page; computing the diff right after the push, which would spend CPU on revisions
that nobody opens.
