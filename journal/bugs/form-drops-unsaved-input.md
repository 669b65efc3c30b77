# Forms dropped unsaved input

- **Found by:** An independent tester, which was a model.
- **Symptom:** Saving one rule or member reset the edits in the others. **Send a ping** discarded a typed URL and pinged the old one. A
  reload kept the text of a form but reset its vote, merge method and checkboxes.
- **Cause:** Every save loads the page again, and only the text fields of editors were kept.
- **Fix:** Settings forms and all kinds of fields are kept, except secrets, about which the page asks first. A settings form says that it is
  unsaved, and a ping waits until it is saved. A vote is kept only for its revision.
- **Test:** `StaleFormTest.keepsUnsavedRowWhenAnotherIsSaved`, `keepsUnsavedRuleWhenAnotherIsAdded` and
  `sendsNoPingWhileWebhookHasUnsavedUrl`; `UnsentTextTest.restoresChoicesWithTheirText`.
