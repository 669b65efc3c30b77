# An LFS ticket or an open page acted on another project

- **Found by:** An independent tester, which was a model.
- **Symptom:** After a project was renamed and another took its name, its LFS ticket read and wrote the other project, and Archive on
  its open settings page archived the other project.
- **Cause:** Both referred to the project only by name.
- **Fix:** A ticket holds the project's ID. The CSRF token of every project page ends with the ID, and a form whose URL now names
  another project gets 409.
- **Cost:** Tickets from before the upgrade get 401.
- **Test:** `CredentialIdentityTest`: `bindsLfsTicketToItsProjectThroughRenames` and `refusesFormOfProjectWhoseNameAnotherHasTaken`.
