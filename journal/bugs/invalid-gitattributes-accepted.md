# Pushes stored a `.gitattributes` that Git rejects

- **Found by:** An independent tester, which was a model.
- **Symptom:** A directory of that name, or a line of 3,000 bytes, was accepted. A clone with `transfer.fsckObjects` then failed.
- **Cause:** `ObjectValidator` checked only `.gitmodules`.
- **Fix:** Such objects are refused by the limits of `git fsck`, in every spelling that NTFS or HFS+ treats as equal (`Gitattributes`).
  Stored objects stay and still replicate.
- **Regression:** A second tester, a model, showed that a stored long line then stopped merges. Only objects in the pack are checked now,
  so renaming a stored file to `.gitattributes` passes, as `acceptsTreeThatKeepsAStoredGitattributes` shows.
- **Cost:** A history with such an object cannot be imported.
- **Test:** `refusesDirectoryNamedGitattributes` and `refusesGitattributesLineThatGitRejects` in `IngestTest`, seen to fail.
