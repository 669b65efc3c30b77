# Pushes stored a `.gitattributes` that Git rejects

- **Found by:** An independent tester, which was a model.
- **Symptom:** A directory of that name, or a line of 3,000 bytes, was accepted. A clone with `transfer.fsckObjects` then failed.
- **Cause:** `ObjectValidator` checked only `.gitmodules`.
- **Fix:** Such objects are refused by the limits of `git fsck`, in every spelling that NTFS or HFS+ treats as equal (`Gitattributes`).
  Stored objects stay and still replicate.
- **Cost:** A push reads the `.gitattributes` of each tree that it sends. A project that has an invalid one must correct it with its next
  change of that directory, and a history with one cannot be imported.
- **Test:** `refusesDirectoryNamedGitattributes` and `refusesGitattributesLineThatGitRejects` in `IngestTest`, seen to fail.
