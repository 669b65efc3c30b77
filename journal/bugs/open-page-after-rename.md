# Open pages confused two projects with one name, and the email settings undid a change

- **Found by:** An independent tester, which was a model.
- **Symptom:** After a project's rename, a reload lost unsent text, which reappeared in the next project with that name. An open review's
  merge box then showed that project's state. Saving the email settings also wrote the fields that the user had not changed.
- **Cause:** Unsent text and polls identified a project by its URL. The email form did not use `FormValues`.
- **Fix:** Unsent text is stored under the project's ID. A page's own reads are bound to that ID as its writes are, so the page says that
  it is outdated. The email form saves only changes.
- **Test:** `OpenPageTest`.
