# LFS serves the assets of drafts, and deleted assets

**Found by** a tester (a model), on real processes.

**Symptom.** A reader who knows an asset's SHA-256 downloads it from `info/lfs/objects/`, although the release routes answer 404.

**Cause.** Assets are stored as the project's LFS objects, and `LfsRoutes` serves each of those to every reader.

**Fix.** An object that was uploaded only as an asset is marked, and LFS treats it as absent. An upload of the same content through LFS removes the mark.

**Limit.** An asset from before format 7 stays readable, because nothing recorded whether a commit also points to its object.

**Test.** `LfsDefectsTest.readerCannotDownloadADraftOrDeletedAsset`, seen to fail, and `LfsObjectsTest`.
