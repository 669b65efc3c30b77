# A lagging copy refused requests although its shard had a majority

**Found by:** the developers, models.

**Symptom:** A starved follower refused a clone or a push with "catching up" after ten seconds. `PromisesUnderFaultsTest`
failed this way on two cores.

**Cause:** A node learned of its lag only inside a handler, when the request could no longer be forwarded. Only later
requests went elsewhere.

**Fix:** Before a follower takes an HTTP or SSH request, it asks for the commit index, and passes the request on unless it
has applied that within a second. A disk that hangs after this check still fails the request.

**Cost:** One more round trip inside the site for a request at a follower, shared with concurrent reads. This includes
pushes.

**Test:** `StalledDiskTest.laggingCopyPassesFirstRequestToAnotherNode`.
