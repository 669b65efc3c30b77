# An upload replaced an unrelated review, because its Change-Id was not read

- **Found by:** An independent tester, which was a model.
- **Symptom:** Two commits whose messages ended in lines such as `#123` had different Change-Ids, but became revisions of one review.
- **Cause:** Git puts a trailer above final comment lines and `Conflicts:`, and the server read only the last paragraph. The hook also took
  a trailer `Change:` for a Change-Id.
- **Fix:** If the last paragraph has no Change-Id, the server skips those lines. The hook compares the whole key.
- **Open at first:** The hook adds nothing to a message of only comment lines, such as `#123 fix`, which it takes for an empty one. No fix was tried.
- **Cost:** Such a commit that was uploaded before the upgrade opens a new review. An installed hook must be downloaded again.
- **Test:** `UploadedCommitsTest`; its `messageOfOnlyCommentLinesGetsChangeId` was expected to fail.

**Fixed.** Git sets `GIT_EDITOR=:` when it uses no editor, and then keeps comment lines, so the hook appends the trailer to such a message.
The server also reads a trailer above a scissors line (`UploadedCommitsTest`).
