# LFS serves the assets of drafts, and deleted assets (open)

**Found by** a tester (a model), on real processes.

**Symptom.** A reader who knows an asset's SHA-256 downloads it from `info/lfs/objects/`, although the release routes answer 404.

**Likely cause.** Assets are stored as the project's LFS objects, and `LfsRoutes` serves each of those to every reader.

**Fix.** No fix tried.

**Test.** `LfsDefectsTest.readerCannotDownloadADraftOrDeletedAsset` is expected to fail.
