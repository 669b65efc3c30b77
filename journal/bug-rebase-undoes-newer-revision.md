# Open: rebase undoes newer revision

**Found by:** an independent tester, a model.

**Symptom:** Uploading a rebased stack replaces a colleague's newer revision with older content.

**Cause:** `UploadHandler` recognizes an earlier revision only by its commit ID.

**Fix:** Not attempted yet.

**Test:** `StackUploadTest`, expected to fail.
