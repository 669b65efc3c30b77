# The tests ran out of ports

- **Found by:** The test suite. A model read its output.
- **Symptom:** The last test classes failed with "No 15 consecutive ports are free", while other tests ran on the same machine.
- **Cause:** Each cluster kept one of 120 blocks until its JVM exited, and the suite alone took 113.
- **Fix:** Closing a test cluster releases its block.
- **Test:** `PortAllocatorTest`, written with the fix.
