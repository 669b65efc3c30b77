# `backup verify` passed a backup that lacked an LFS object

- **Found by** a model.
- **Symptom:** `backup create` wrote a backup without [an object that no node had](lost-lfs-object-blocks-copies.md), and failed.
  `backup verify` then called the directory intact, and exited with 0.
- **Cause:** it listed a backup's files as a restore does, which skips a lost file unless the directory has it.
- **Fix:** the command names each such object, and fails until a later backup has saved it.
- **Cost:** the command keeps failing while a kept backup names an object that nobody can upload again.
- **Tests:** `MissingContentTest.backupVerifyNamesAnOmittedLfsObjectUntilABackupHasIt`, and `LostFileTest`, which had asserted the
  wrong answer.
