# Listing 14,000 projects

`scripts/benchmark catalog --samples 50 --rounds 2` on an 8-core virtual machine, old and new builds alternately.
Each cell has the p50 of three runs, in ms.

| Request | Before | After | Change |
|---|---|---|---|
| `/repositories` for a user with 50 grants | 210, 224, 183 | 8, 6, 12 | Sort the readable projects by ID, instead of checking the permission in every project. |
| First page for a team with 14,000 grants | 44, 49, 42 | 23, 12, 12 | An index by grantee and name, instead of loading and sorting all granted projects. |
| Last page for that team | 59, 52, 46 | 35, 31, 31 | The same index. |
| An administrator's last page | 23, 34, 20 | 31, 21, 30 | None; this row shows the noise. |

The guess was that the large team would be worst. The list by ID was four times slower: a permission check is
cheap, but it made 14,000 of them.

The index holds whole projects, so changing a project rewrites one row for each of its grants. Creating the projects
took 70 to 86 s with either build. The list by ID now reads all of a user's projects for each page, which makes its
first pages slower for a user who can read thousands; that case was not timed.

Deep pages still decode every earlier project, because GitHub's clients address pages by number.

## Push times, sizes and sorting

`pushed_at` was the time of the last change of settings, `size` was 0, and `sort` was ignored, because only a
project's shard knows its pushes.

| Option | Verdict |
|---|---|
| Write the time to the catalog | Not built: it puts the metadata shard on the push path, or else is stale. |
| Take the newest time among the refs | Costs a scan of each project. Used, with a cache, until a project's first push in format 3; it misses older `refs/for/` pushes. |
| Keep the maximum in the project's state, and ask each shard once for a page | Chosen. A push already rewrites that row; its cost was not timed. |

Two three-node clusters, one of each build, held 14,000 empty projects on a saturated 32-core machine. An administrator's
requests alternated between them. Each cell has the p50 of 50 requests in three rounds after a warm-up, in ms.

| Request | Before | After |
|---|---|---|
| One project | 3.0, 3.4, 3.0 | 3.6, 3.8, 3.9 |
| First page of 100 | 7.1, 7.5, 6.7 | 8.7, 9.3, 8.5 |
| Last page | 26, 26, 26 | 27, 27, 27 |
| Search | 22, 23, 23 | 23, 24, 25 |
| `sort=created` | Ignored | 32, 31, 31 |
| `sort=pushed` | Ignored | 94, 98, 97 |

Lists now depend on the shards. With two of five nodes killed, the first list waited 10 s for the shards without a
majority and the next two 1.1 s, and reported null for their projects.

Comparing the routes with GitHub's OpenAPI description found more ignored parameters: `affiliation`, `since` and `before`
of projects, `permission` of collaborators, `role` of team members, the order of review searches and comments, issue
filters, and the pages of a comparison. These now work, and the others get 422.
