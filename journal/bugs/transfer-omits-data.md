# Import and export succeeded without some LFS objects or refs

- **Found by:** An independent tester, which was a model.
- **Symptom:** Import omitted the LFS objects of refs other than branches and tags, and merged ref names that are not UTF-8. Export
  omitted all LFS objects unless a committed `.gitattributes` named them. Each exited with 0.
- **Cause:** `git lfs push --all` reads only branches and tags. Git's output was decoded with replacement characters. LFS was detected
  by attributes.
- **Fix:** The other refs are passed to git-lfs, such a name fails the import, and LFS is detected by its pointers.
- **Cost:** Both commands read every blob below 1 KiB, and need Git 2.32 instead of 2.31.
- **Test:** `ImportExportTest`: `importsLfsObjectsOfRefs…`, `exportsLfsObjectsThat…` and `refusesSourceWithRefName…`.
