# Not reproduced: peak load after a drain failed pushes

- **Found by:** The developers, which were models, in [one benchmark run](../payload-release.md) on an 8-core virtual machine.
- **Symptom:** 1,450 pushes and 24,376 fetches failed. The printed failures had status 429.
- **Attempt:** `scripts/benchmark disk --nodes 1 --cores 3 --duration 120s` ran three times each on `9f4fdfa5` and `fcd0a4cf`, alternately,
  on an idle 32-core machine. No run reported a failure. The primary's push p99 was 21 to 32 ms and 18 to 39 ms.
- **Cause:** Unknown. That load saturated the first machine's three cores, with a p99 of seconds, and a saturated node answers 429.
- **Test:** None.
