# Organization rulesets

## Problem

One policy for 14,000 projects was 14,000 API calls, and a new project missed it. Nothing could refuse a commit for its message, files or signature.
A site must enforce such rules in a cut, and a project without them must not get slower.

## Design

The rules have two kinds, which need different things.

| Rules | Where they live | Who checks them |
|---|---|---|
| Refs, commits, files | One catalog row for each organization | The node that has the objects (`RuleCheck`), before it submits the command |
| Merge conditions | The same row, and as `ProtectionRule`s with a `ruleset_id` in each project | The state machine, like a project's own rules |

The plan was a second cursor, like that of the lease defaults, because a protection rule needs a recall and a round trip. It was not needed. `Placement` already recalled
the names of a stored rule from a replica, for rules that an earlier release had read literally. So the [specification](project-specification.md) stores the rules
whoever owns the names, and "pending" is derived, never stored. Three gaps remained:

- Until a project has its rules, `RuleCheck` itself refuses direct pushes and merges. Without that, the scan of 14,000 projects would leave 20 s without protection.
- The row that keeps a rule's names at the primary cannot be set by the specification, because only a delegate may set the first row of a delegated scope.
  It is a planned move from the primary to itself, which passes the delegation guard. A new project gets it in its first record.
- Two readers can combine an old project with new rulesets, or the reverse. The shard orders them by (specification version, ruleset version). The maximum of the two
  would let a reader with the stale project win a tie.

A forwarded push is checked only where it was received. The owner refuses it if its catalog has a ruleset that is newer than the version which authorized the push.
That refusal comes from the state machine, after the test for a repeated request, so it never denies an earlier success.

## Options

Only the chosen ones were built; the others were rejected from the source or from GitHub's documentation.

| Question | Option | Result |
|---|---|---|
| Deletion and force-push rules | Make them protection rules too | `~ALL` would take every branch to the primary, and end local pushes. A check at each site needs no ownership. |
| Which commits are new | Those in the pack | A pack can store a commit that no ref reaches, and a later push only names it. |
| | Those that no branch reaches, as on GitHub for a creation | A push to an unselected branch would exempt any commit. |
| | Those that no ref under the same ruleset reaches | Chosen. It reads every ref only after 64 commits or a violation. A protected ref trusts only protected refs, so a commit from a cut cannot reach `main` unchecked. |
| A bad commit in a push of several refs | Refuse only its ref | The other refs store the whole pack, with the private key in it. |
| Files of a merge commit | Those that differ from every parent | The first version. `git merge -s ours` reverted a restricted file. The check now also reads the merge base. |
| A first push of `master` to a project whose default is `main` | Check it under its own name | The first version. It became the default branch without meeting the rules for `~DEFAULT_BRANCH`. |
| Signatures and Legate's own commits | Exempt them | The branch would have unsigned commits, and a squash would hide whether its sources were signed. They are refused; a signing key for each site is the missing feature. |
| JSON | Records for each rule | Messages with GitHub's field names give the parser, the renderer and the form from their descriptors, and refuse unknown options by default. |

RE2/J matches in linear time, but compiles nested counts into their product. Such an expression is refused before it is compiled.

## Measurements

The figures are in [the manual](../docs/rulesets.md#cost-and-limits). The machine's load average was above 100 during the pushes, so they give only the order of magnitude.
The first activation took 21.9 s, and two later edits 17.5 and 17.6 s, sampled in every 97th project. `legate ruleset status` takes 28 s for 14,000 projects, with one
request each. The cost for a project without rulesets was not compared with an earlier build.

## What an independent test found

A model that had not written the code tried about 55 cases on three sites. A key in UTF-16 passed, and the 202 called a ruleset a revocation. Both are fixed.
Apart from that test, reading showed that the first scanner took any 40 Base64 characters soon after a marker for a key, which a commit ID in prose satisfies.

## A customer's trial

Another model set up an organization from the manual, with Chromium, the `legate` command and `gh` 2.23, and a small SCIM client that sent requests in the forms of Okta and Entra ID. It created users, rulesets, teams from groups, a tag
and a release, and restored a project. A leaver's token, SSH key and session ended at once. In a cut, the answer named the replica, where a local suspension on the user's page ended them, and a reactivation
did not bring them back. The replica enforced the rules during the cut, and a new ruleset was pending until the link returned.

It found two wrong answers. The filters `members eq "ID"` and `manager eq "ID"` matched nothing, because the library compares the whole object. And a review that no merge could pass was "Ready to merge".

| How to announce a refusal | Judgment |
|---|---|
| Check the review's own commits | A squash drops them, and the commits that a merge creates can fail too. |
| A blocker in the check that every merge runs | The answer depends on the user, the method and the message. It would refuse merges that pass. |
| Build the caller's merge with each method, only for display (chosen) | It runs the real check. A project without such rules pays one lookup, and the result is cached for a minute. |

A second check that skips the new commit's message tells a refusal that the user can avoid from one that blocks. The cost of the preview for a large review was not measured.

## Tests

`PushRulesTest`, `RulesetTest`, `RulesetPageTest`, `PrivateKeyScannerTest`, and cases in `ProjectSpecsTest` and `CatalogRescueTest`. The cases for the forwarded push, the merge
commit, the stored name of a provisional branch and the update of a review were seen to fail without their checks. Neither the simulator nor the history checker
creates rulesets. The API was compared with GitHub's documentation and the types of go-github, and only `gh api` has called it: the installed `gh` 2.23 has no `ruleset` command.
