# `gh pr checks` and the badges in lists disagreed with the merge

**Found by.** Independent testers, models.

**How it showed.** `gh pr checks --required` passed when the author's success followed CI's failure, although the merge
was refused. Lists omitted an approval that a rewording had carried over, and showed ones that did not count.

**Cause.** GraphQL and the merge box listed the latest status of each context. The badges compared revision numbers.

**Fix.** For the head of an open review, both list the status that decides each required context, and GraphQL reports a
missing one as pending. Badges show the votes that the merge counts. `/commits/SHA/status` names no review, so it still
combines the latest statuses, as on GitHub.

**Cost.** A search classifies the votes of each hit, which can replay a change once per revision and node. A hit whose
votes cannot be classified, for lack of memory or of an object, has no badges.

**Test.** `MergeStateReportTest.checksAreTheStatusesThatCount` and `badgesAreTheApprovalsThatCount`.

**Fixed.** With a third site down, a replica reported no blocker and the merge got 503. The primary's heartbeat replies now name the sites
that it does not reach, so both use one rule (`ThirdSiteMergeTest`).
