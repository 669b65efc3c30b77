# A merge equals Git's, or is refused

## The problem

The first merger walked the trees itself and left renames and lines to JGit. It put an edit into a copy of a moved file, and into
an identical file that was not the same one. Its comparison with Git had passed 3,000 seeds, because every generated line and file
was unique, so no tie ever needed breaking. The test also turned directory renames off.

## Options

| Option | Verdict |
|---|---|
| Run `git merge-tree` | Not built. Objects are not stored as a repository, and nodes would need Git. |
| Keep JGit, and refuse whatever is ambiguous | Not built. Repeated lines and identical files are ordinary, so this gives false conflicts. |
| Follow Git's decisions in our own code | Chosen: `merge.threeway`. |

Each of these can change a clean result, so each follows Git: the three rename passes and which files take part in them; the
similarity hash; the order of a hash table of directories; a histogram diff that does not trim common ends; how edits shift; how
conflicts are written into a virtual base; and which directories are rewritten with canonical modes. Where Git approximates (past
the rename limit, or 256 edits from each end in its Myers diff), we refuse.

## Results

| Input | Git | Merges | Differences |
|---|---|---|---|
| `MergeComparisonTest`, 10,000 seeds of each of four kinds | 2.39.5 | 40,000 | 0 |
| The same, 6,000 seeds | 2.56.0 | 24,000 | 11 |
| The latest two-parent merges of git/git: 609 conflicts, 311 with several bases | 2.56.0 | 6,000 | 0 |

In all 11, the two versions of Git disagree and we equaled the older one: ten are union merges of repeated lines, and one is a
conflict that the newer one resolves. Git 2.54 compares a shifted edit again, and such merges are
[now refused](bugs/merge-drivers-differ.md). Git 2.39 aborts on an assertion for a few inputs, which the test skips. For a few others Git prints `CONFLICT` and exits
with 0; we refuse those.

## What went wrong on the way

- A directory that one side left unchanged was skipped even inside a directory that the other side had moved. Six of 6,000 merges
  were clean where Git reports a file location conflict.
- Only the real history showed that finding merge bases took one walk for each pair of bases. git/git has merges with up to 75. Three of
  four runs of 1,500 merges did not end in seven minutes. With one walk for all bases, a merge with 54 took 36 s. Keeping the parsed
  commits between the merges of bases brought the slowest of all to 4.6 s (JGit's file store, on a busy machine).
