# A release was tagged at another user's branch, or at an outdated commit

**Found by** testers (models).

**Symptom.** After a collision, a draft of `hotfix` was tagged at whichever branch that name meant to its publisher. At a lagging replica, a release of `main` got a protected tag on an earlier commit.

**Cause.** A release stored its target as text, which the publisher's site resolved with the publisher's aliases and its own copy of the branch.

**Fix.** A release stores the identity of its branch when a user sets the target, and follows renames. If that branch is deleted, the publication is refused until the target is set again. An older draft is resolved with its author's aliases.
A forwarded tag carries the version of its branch, and the tag's owner refuses it if the branch has moved since.
A second tester (a model) found that a draft then showed one branch and tagged another, after a rename and a new branch of the old name. That publication is refused too.

**Rejected.** Letting the owner tag its own tip: the user would get a commit that they have not seen, and that no ruleset has checked for that tag.

**Cost.** A release at a replica gets 409 if its branch moves within the replication delay.

**Limits.** A site that leases the tag uses its own copy of the branch. A draft that is rescued from a lost primary can name the identity of another branch of the new history (read).

**Tests.** `AmbiguousNameTest.draftReleaseIsTaggedAtTheBranchThatItsAuthorMeant`, which failed before the fix, `draftReleaseIsRefusedWhileItsTargetNamesAnotherBranch` and `ForwardedTagTest`.
