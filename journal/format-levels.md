# Upgrading one node at a time

## Problem

A new format version stopped each site, and all sites in one window. Nodes of different versions refused each other, because every copy evaluates
every command, and two releases could compute different rows ([the earlier decision](format-upgrade.md)). The release that is being replaced has to
cooperate, so the mechanism must be in format 6 for format 7 to use it.

## Options

| Option | What a release must keep | Result |
|---|---|---|
| Followers store the leader's results, and a level gates new rows and records | Conditions for changed encodings only. A fix to a decision needs none. | Not chosen: it needs [the results in the log](follower-results.md#options), in place of the commands. |
| A new node copies the state instead of evaluating old commands | Nothing | Rejected. With two new nodes of three, nobody could evaluate while the third restarts. |
| **Every copy evaluates, and each command names its rules** | A condition on the command's version for every change, for one release | Chosen. |

The price is those conditions: format 3 had five, and format 5 had 39. Unlike then, they are deleted by the next release, and a release whose change is too
large for them raises `OLDEST_ACTIVE` with `CURRENT`, which brings back the stop of each site. Nothing checks that a condition is missing, short of
`legate site verify` after a mixed run with the real earlier release.

## Three levels instead of one

With one level, the primary would write the new version a heartbeat before a replica knew it. The replica's state machine may not ask its own
build whether it can apply such a record, because the answer could differ between its copies. It would have to refuse, and so would forwarded
pushes. Hence a site first **accepts** a version, which its commands carry, and writes it (**active**) only once all sites accept it. **Supported** is
only a report and can fall, so that a node or a whole site can return to the old release until the last node of the installation is upgraded.

A report can be outdated: a replica may have returned to the old release in a cut. The primary then accepts the version, but does not write it.

The state machine read its build's version in three places: whether to apply a record, an early record, and the version stored with a stream's fault.
Each would have made mixed copies diverge. They now read the command's.

A node marks its store with a version before it applies the first such command or snapshot. An old node that meets one stops its copy instead of evaluating it.

## The test

`RollingUpgradeTest` compiles a second build that differs in `FormatVersion.CURRENT`, which is part of each record's hash. Under continuous pushes it upgrades the primary node by node,
returns one node to the old build, upgrades the replica, and then that node. No push may fail, and the old build must refuse the result.

## Not covered

- The second build has no changed rule or message, because none exists yet.
- A project's snapshot between sites carries no version. A site that is added with an outdated release refuses newer records, but not that snapshot.
- Dry runs, which predict a command's result and store nothing, use the build's newest version.
