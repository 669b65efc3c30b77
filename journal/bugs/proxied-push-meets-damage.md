# A proxied write failed on a leader with a damaged pack

**Found by:** a model.

**Symptom:** In a site of four nodes or more, a push through a healthy node got 500 if the leader had a damaged base of one of its deltas.

**Cause:** The proxy makes a second attempt only if the call to the serving node fails, and it passed a complete 500 on to the client.
An SSH relay already ended with a failed call.

**Fix:** A node aborts its response to the first attempt of a proxied write if an I/O error ends it. The proxy then
[sends the write to another holder](proxied-write-fails.md).

**Cost:** A proxied write that fails in this way on both nodes, or gets no second attempt, answers 504 instead of 500.

**Test:** `ProxiedWriteTest.pushOfADeltaSucceedsAlthoughTheLeaderLostItsBase`, seen to fail with 500.
