# A rescue dropped edits without listing them

**Found by** a tester, a model.

**Symptom.** One request made a project private and set its description, which was neither applied nor listed. Nor was an asset of a release whose author had lost access.

**Cause.** A catalog change was described only if it revoked nothing. The release was only listed, and the asset was stored without it.

**Fix.** The primary lists the project or account of a revocation if its other fields differ from its own. Such a release is kept as a draft.

**Cost.** The entry also appears if only the surviving history changed those fields.

**Tests.** `CatalogRescueTest.listsTheEditThatCameWithARevocation`, `ReviewRescueTest.releaseOfAFormerWriterIsADraft`.
