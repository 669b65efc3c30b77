# Open: `git review -l` and `-d` crash without a `.gitreview` file

- **Found by:** An independent tester, which was a model.
- **Symptom:** They end with a `JSONDecodeError`.
- **Cause:** Without the project's name, the client queries `/OWNER/changes/`, where it gets a web page.
- **Fix to try:** `Dispatcher` can redirect that path to `/changes/` if it has a query `q`. A route would hide a project named `changes`.
- **Test:** `ReviewPushTest.gitReviewListsAndDownloadsWithoutItsConfigurationFile`, which is expected to fail.
