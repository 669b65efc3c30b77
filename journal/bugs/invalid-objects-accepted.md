# Pushes stored two kinds of objects that Git rejects

- **Found by:** An independent tester, which was a model.
- **Symptom:** A directory named `.gitmodules` and a NUL byte in a commit's author were accepted. A fetch with `fetch.fsckObjects` then failed.
- **Cause:** `ObjectValidator` checked `.gitmodules` only as a blob, and its tolerance of odd author lines let the NUL pass.
- **Fix:** Both are refused with the object's ID, also in objects that the server creates. Stored objects stay and still replicate.
- **Test:** `refusesDirectoryNamedGitmodules` and `refusesNulInACommitHeader` in `IngestTest`.
- **Cost:** A project that has such a directory must remove it with its next change of the parent directory.
