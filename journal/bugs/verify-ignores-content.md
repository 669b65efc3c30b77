# `site verify` passed although a site lacked content

- **Found by** independent testers, which were models.
- **Symptom:** the command exited with 0 while refs could not be cloned, or LFS objects and assets answered 500.
- **Cause:** it compared only the names and IDs of refs, and did nothing at a site without peers.
- **Fix:** every copy at every site hashes its files and walks its refs. The command names what is missing, and fails for a copy that
  it cannot check. The LFS batch API asks for an object again if its file is missing.
  A tag whose object is missing no longer fails the ref advertisement, which had made every push answer 500. The runbook has the repair.
- **Cost:** the command reads all stored data, and fails while a node that holds a project is down.
- **Tests:** `MissingContentTest`, `DamagedTagListingTest`,
  `DamagedPackTest.checkNamesAnIncompleteRefAndCopiesItsObjects`.
