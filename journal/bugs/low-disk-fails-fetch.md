# A shallow clone failed when disk space was low

- **Found by** an independent tester, a model.
- **Symptom:** `git clone --depth=1` failed with `bad band #69` below half of `minimumFreeBytes`.
- **Cause:** decoding a delta of a blob above 8 MiB needs a temporary file, which the reserve refused. The refusal was then written
  into the side band as an `ERR` line.
- **Fix:** a read may use the reserve, down to the smaller of a quarter of `minimumFreeBytes` and 1 GiB. A refusal during a pack goes
  to the error band.
- **Cost:** reads can take part of the reserve while they run.
- **Test:** `DiskSpaceTest.readsALargeDeltaBelowTheReserve`. The error band has no test.
