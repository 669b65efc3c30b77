# The second attempt of a relayed SSH push ended in "bad band"

- **Found by:** A tester, which was a model, on running processes.
- **Symptom:** The replica's serving node was killed after the advertisement. The push took effect, and Git failed with a protocol error.
- **Cause:** A node of the primary that did not hold the project passed the session on as a first attempt, so the holder sent a second advertisement.
- **Fix:** `SessionRelay` keeps the attempt of the session that it received.
- **Test:** None. It needs a node's failure at one moment, on a route through four nodes.
