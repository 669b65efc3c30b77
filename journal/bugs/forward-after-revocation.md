# A removed member or a revoked token regained access when the link returned

- **Found by:** An independent tester, which was a model.
- **Symptom:** During a cut the primary removed a member and revoked an administrator's token. Both clients kept retrying at the
  replica. When the link returned, the member granted themself `admin` and the token created an independent `site_admin` token.
- **Cause:** The replica forwarded the requests before it had applied the catalog's backlog. The primary checked only suspension and
  demotion again, and only for changes of the catalog.
- **Fix:** A command's actor carries an `Authorization`: the credential, the project role and the membership that permitted it. The
  catalog's state machine checks it in the transaction that commits. For a project, the committing site checks it against its catalog,
  unless that is the older one, and marks the command. The refusal follows the request table's answer, so a repeat of a committed
  request still succeeds. Deleting all of a user's tokens became one command, because it can revoke its own credential.
- **Cost:** About six catalog lookups for each write. A request in flight is refused if its user's role is lowered, even if the lower
  role would suffice.
- **Test:** `ForwardAfterRevocationTest`, with a grant, a membership, a project, a token and two tags.
