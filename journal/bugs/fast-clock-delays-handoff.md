# One fast clock delayed handoffs, and could fail a merge queue's entry

- **Found by:** An independent tester, which was a model, in the source.
- **Symptom:** A branch that a node with a fast clock had written did not count as idle, or its lease as old enough to move, until that time
  came. A leader whose clock was ahead by `mergeQueueTimeout` would fail an entry that another node had just built.
- **Cause:** Both subtracted the times of two nodes.
- **Fix:** `Handoff` uses the absolute difference, so a wrong clock can only advance a handoff, which is safe. The queue uses the time that
  most nodes have reached. A fast clock that stamps the target's update still delays the timeout of a silent entry.
- **Test:** `LeasesTest.movesLeaseThatAFastClockStamped`. None covers the queue with a wrong clock.
- **Twins:** Another tester, a model, showed the same for a prefix. Prefixes, delegations and claims now use `Intervals`.
  `IntervalsTest` was written with that fix, and covers only the comparison.
- **Cost:** None.
