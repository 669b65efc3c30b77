# `git review -l` and `-d` crashed without a `.gitreview` file

- **Found by:** An independent tester, which was a model.
- **Symptom:** They ended with a `JSONDecodeError`.
- **Cause:** Without the project's name, the client queries `/OWNER/changes/`, where it got a web page.
- **Fix:** `Dispatcher` redirects that path to `/changes/` if it has a query `q`. A route would hide a project named `changes`.
- **Test:** `ReviewPushTest.gitReviewListsAndDownloadsWithoutItsConfigurationFile`, which failed before.
