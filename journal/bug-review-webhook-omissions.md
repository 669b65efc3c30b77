# Review webhooks omitted a renamed target, and could omit a reviewer

- **Found by:** Independent testers, which were models, in the source.
- **Symptom:** Renaming a review's target sent no `pull_request` event. A request for a new user's review could be sent as `truncated`,
  without the reviewer; this was not reproduced.
- **Cause:** The rename had no action. The reviewer was looked up in the node's copy of the catalog, which can lag behind the review.
- **Fix:** The rename is sent as `edited`, with `changes.base`. A lookup that fails catches up with the site and then, for up to 1.5 s,
  with the primary. After that the event is still sent as `truncated`. `author_association` remains that of the time of rendering.
- **Test:** `WebhookContentTest.reportsRenameOfTargetButNotOfSource`. `namesReviewerWhoseAccountWasCreatedInACut` also passed before the fix.
- **Cost:** That wait, for an unknown reviewer.
