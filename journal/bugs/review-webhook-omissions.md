# Review webhooks omitted a renamed target, and could omit a reviewer

- **Found by:** Independent testers, which were models, in the source.
- **Symptom:** Renaming a review's target sent no `pull_request` event. A request for a new user's review could be sent as `truncated`,
  without the reviewer.
- **Cause:** The rename had no action. The reviewer was looked up in the node's copy of the catalog, which can lag behind the review.
- **Fix:** The rename is sent as `edited`, with `changes.base`. An added or removed reviewer comes from the review's record. For a
  removal that format 4 recorded, the lookup remains, and if it fails for 1.5 s, the event is sent as `truncated`. `author_association` remains that of the time of rendering.
- **Test:** `WebhookContentTest.reportsRenameOfTargetButNotOfSource`. `CatalogRollbackTest.replacementKeepsRevocationsAndReconcilesLifecycles`
  got both truncated events before their fixes.
- **Cost:** A removal's event stores the user.
