# What an orphan may do

A rescue writes under the orphan's author, but no service checks the request again. Each kind of orphan had its own check or none, and testers (models) used that to
[take a project](bugs/rescue-grants-removed-user.md) and to [approve with a revoked token](bugs/rescued-approval-of-revoked-token.md).

`OrphanAuthority` now derives one role from the primary's catalog: none if the author is unknown, is suspended or has lost a credential since. Each change names the role that it needs.

| Role | Changes | Without it |
|---|---|---|
| Administrator | Transfer, purge, import, dismissal, deletion of another user's comment | Listed, or named in the timeline |
| Write | Ref update, edit of a review, approval, successful status, release, asset | Rescue ref, timeline entry, general comment, draft, or listed |
| Read | Edit or deletion of one's comment, resolution | Listed |
| None | New comment or review, request for changes, failing status, reopening of a thread, revocation, added protection | |

## Options

- **Check revocations too.** A removed administrator's suspensions and archivings would then not be replayed. But neither would the revocation of a leaked token by an
  administrator who has rotated a token or left since. A replayed revocation can be undone, and a dropped one leaves access open, so they stay unchecked.
- **Count lost credentials against a purge.** Whoever purges a leaked token also revokes it, so a purge needs only the role.
- **Refuse every edit of a user without access.** The rescue keeps that user's new comments, so it would publish text that its author had deleted. Edits of those comments apply.
- **Store the credential in each record.** That would make the check exact, but records of format 6 would still need this rule.
