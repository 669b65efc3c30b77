# One sign-in without a groups claim made a former member's grants permanent

- **Found by:** An independent tester, which was a model.
- **Symptom:** A member signed in without the claim, and then with a claim that lacked the group. They left the organization, but
  still administered its project.
- **Cause:** The first sign-in deleted the membership and kept the grants. The second found no membership to delete.
- **Fix:** A claim without any of an organization's groups ends a former member's grants from before the departure (`RetainedGrants`).
  The catalog's log distinguishes them from later grants, so this also repairs departures that preceded the fix.
- **Limits:** If the log no longer has every record since a departure that preceded the fix, the grants stay until an owner removes
  the user. For a later departure, a grant whose record is missing counts as an old one. So does one that was repeated with the same
  role, which writes no record. A user with a later grant keeps an old one on a project that is deleted at the sign-in.
- **Cost:** A former member who has grants in the organization causes a scan of the catalog's log at each sign-in.
- **Test:** `SingleSignOnTest.endsGrantsThatAnOmittedClaimKeptButNotLaterGrants`.

**Open, without tests.** A new tester, a model, saw each once. `TeamMirror.reportGroups` overwrites a pending complete report.
`RetainedGrants` skips deleted projects if the user has a newer grant. Its marker survives a return to the organization, so a later
grant is deleted once the log is trimmed.
