# A removed user became the owner of a project through a rescue

**Found by** a tester, a model. The checks of comments, dismissals and purges were found missing by reading.

**Symptom.** The new primary removed a project's administrator. At the partitioned former primary, that user transferred the project to
their own account. After the rejoin they owned it, and read commits from after their removal.

**Cause.** A transfer counted as a revocation, and revocations were replayed unchecked. Each kind of orphan decided for itself whether to
ask for write access, and none asked for the role that its command needs.

**Fix.** `OrphanAuthority` gives the author's present role, and [each change requires its own](../rescue-authority.md). A transfer needs an administrator
who may create projects for the new owner. It goes to the owner that its record names: it went to the history's last owner, so a permitted
transfer would have carried a later, forbidden one. What is refused is listed.

**Cost.** A transfer that is rebuilt from rows has no author, and is only listed. So is one whose author has since lost any token.

**Tests.** `CatalogRescueTest.listsTheTransferOfAUserWhoIsNoAdministratorNow` and the three after it;
`ReviewRescueTest.userWithoutAccessChangesNoDeliveredCommentAndResolvesNoThread` and `formerAdministratorDismissesNoVote`.
