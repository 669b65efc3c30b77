# One sign-in without a groups claim made a former member's grants permanent

- **Found by:** An independent tester, which was a model.
- **Symptom:** A member signed in without the claim, and then with a claim that lacked the group. They left the organization, but
  still administered its project.
- **Cause:** The first sign-in deleted the membership and kept the grants. The second found no membership to delete.
- **Fix:** A claim without any of an organization's groups ends a former member's grants from before the departure (`RetainedGrants`).
  Each grant has the catalog version that wrote it. For grants of format 4, the catalog's log tells the order.
- **Limits:** If the log no longer has every record since a departure of format 4, that format's grants stay until an owner removes the user.
- **Cost:** A former member with a grant of format 4 from after the departure causes a scan of the catalog's log at each sign-in.
- **Test:** `SingleSignOnTest.endsGrantsThatAnOmittedClaimKeptButNotLaterGrants` and `RetainedGrantsTest`.

A second tester, a model, found four faults in the first fix. The tests of the first three were seen to fail.

| Fault | Fix | Test |
|---|---|---|
| In a cut, a later omitted claim replaced or superseded a complete one, so grants stayed. | Only a later complete claim supersedes the removal of grants (`TeamMirror`). | `endsGrantsAfterACutDespiteALaterOmittedClaim` |
| Restoring a deleted project revived a retained grant. | `put_grant` can reduce a role in a deleted project. | `endsRetainedGrantInDeletedProject` |
| A grant that was repeated with the same role was deleted. | The first repeat after a departure writes the grant again. | `keepsGrantThatWasRepeatedAfterAnOmittedClaim` |
| A marker of the departure survived a return, so a later grant was deleted once the log was trimmed. | The grant's version replaces the marker. | `RetainedGrantsTest` |

Two simpler rules were rejected from the source. Ending grants at an omitted claim lets one wrong `scopes` setting delete every grant.
Keeping the membership instead keeps the organization's base role.

**Fixed,** for the limit above: a grant whose order the log no longer shows is revoked. An owner can add it again, whereas nobody
notices a kept one. Test: `RetainedGrantsTest.revokesGrantsOfFormat4WhoseOrderTheLogNoLongerShows`.
