# Following the runbook

## Method

A model that had not written the runbook typed its commands for each row of the table of disasters, against `legate local up` with three sites, 50 ms apart. The first installation had one
node a site and went through all site disasters in turn, so later ones met the incarnations, rescue refs and long numbers of earlier ones. The second had three nodes a site, and a third covered the remaining options.

At each site a client made one push with stock Git and one comment a second, in three projects: new branches with and without the site's prefix, updates, and reviews. After each
disaster, a clone and the API had to show every acknowledged commit, on a branch or a rescue ref, and every acknowledged comment exactly once. The clients paused before disks were
destroyed, except where a loss was the point. The check does not cover which ref holds a commit; the history checker does.

## Results

| Disaster | Result |
|---|---|
| A switchover and back, from a third site | 2 s each, and no push failed |
| The primary is cut off, keeps writing, and returns after a promotion | All pushes and comments were replayed. A new account was listed, and a new project recreated. Numbers became short again. |
| A replica with undelivered writes is lost, retired, and returns | All kept. One push became a rescue ref: its branch's claim had ended at the primary just before the cut. |
| A replica is restored from an old backup; rolled back; bootstrapped on empty disks | All kept. Another site's backup and `confirm-disks` after the rollback were refused. |
| The primary is rolled back; is destroyed and restored | All kept |
| `--renew-numbers` | The next review had the first number of a new span. |
| Two sites are promoted, and both merge | The other's merge was kept as a rescue ref. The rejoin was refused without `--replace`. |
| A restart without the witness, and with an empty one | The site served once the witness was back, and after `confirm-disks`. |
| All three sites are restored, from backups of different times in a cut | Exactly the 12 writes after their site's backup and after the cut were lost. Other tokens had expired. |
| The former primary, or the target, is killed during a switchover | All kept. `retire` was refused with the right command. |
| `recover-admin` | It printed a token at the primary, refused at a replica, and promoted that with `--promote --lost`. |
| A replica loses its disks and its witness, and is restored | All kept. The restore asked for `--new-witness`. |
| Against the runbook: the primary loses its disks and its witness, and is bootstrapped with `firstAdmin` before any promotion | It detached at the first heartbeat. A promotion and a rejoin kept everything. |
| Against the runbook: a rehearsal shares the live site's witness and reaches its peers | The live site kept serving, although `site list` at the primary showed the rehearsal's state for it. So the remedies for a stopped site were not reached. |
| A node with an empty disk; `node replace`; `force-recovery` after a restart of the site | All kept. A node that answers was refused as `--lost`. |
| Two nodes of three are lost in a cut, and the third is salvaged | All kept, including the writes of the cut |

The installations acknowledged 3,384, 1,378 and 702 writes.

## What was wrong

| Finding | Change |
|---|---|
| A site on empty disks answered valid tokens with 401, on which Git erases a stored credential. The first sight of it, in `site status`, was taken for a gap in the runbook; only a later run had a client's pushes beside it. | A site that is not serving answers an unknown token with 503. |
| A detached site, and a replica of a detached primary, showed a rate and "0:00:02" remaining, because refused deliveries counted as sent. An operator would wait for a drain that never comes. | No rate and no estimate |
| The promotion said of a lost site that was connected that its last contact "was before this site's start". | It names only a known time. |
| An edit without an author was printed as "by  at". | "by the site" |
| Requests at a rejoining site waited for 5 to 18 s. | [Under load](site-roles-under-load.md) |
| The runbook sent operators to `site status` at a site with empty disks, which knows no token, and to the `PROBLEMS` column while `node list` fails. It omitted that new addresses need a restart, that a salvage leaves merges waiting until the site is retired, and that a restored site has no backup. | Rewritten |
| Each rejoin prints the unapplied edits of earlier ones again. | Documented |

## Wrong guesses

- A push failed with "Authentication failed" while the last nodes of a site were killed. No node had refused a credential. The request after the challenge had lost its connection
  behind the local load balancer, so Git presumably reported the last status that it had seen.
- Two waits of almost exactly 5 and 10 s looked like timeouts. The commit metric showed a steady 100 records a second: the backlog's gate, on a disk that needed 25 ms for a commit.
- Comments on review 1 were refused in a new project. Its first review at the primary was number 41, because each replica holds 20.

## Not covered

SSH, LFS, webhooks, HAProxy and real machines. The section on missing content was not followed.
