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
