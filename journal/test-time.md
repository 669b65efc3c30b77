# The time of the test suite

## Problem

`scripts/test` took 29 to 38 minutes on 32 cores, and every change waited for it. Ten went to the modules' tests, one module after
another. Seventeen went to the cluster tests, in seven JVMs on mostly idle processors. Their classes add up to 5,808 s, and the longest takes 215 s.

## Changes

One run each, on a machine that other builds shared. No test changed.

| Change | Gain alone |
|---|---|
| Twelve JVMs for the cluster tests instead of seven | 17 minutes to 9:49, at a load average near 35 |
| The modules' tests and the release test beside them | They leave the critical path: about twelve minutes |
| Three JVMs for `legate-cluster`, which had become the longest job | 661 s to 317 s |
| The longest classes first | Not isolated. Before, a class of 117 s ended last. |
| Error Prone in a second build directory, beside the tests | The build before the tests takes 50 to 61 s. With the linters, it had reached the fourth of seven modules after 55 s. |
| A class archive for the `legate` command in tests | Not isolated |

| Option | Result |
|---|---|
| `mvn -T` | Not tried. A module waits for its dependencies' tests, and ours form a chain. |
| Our own runner on the JUnit launcher | Not built. It would repeat Surefire's forks and reports. |
| **One Maven for each module, with the goals `jar:jar surefire:test`** | Chosen. The first goal changes no file, and lets Maven resolve the packaged modules. |
| Overlapping the tests of one class | Not built. They share a cluster whose link they cut. |

Whole runs on 32 cores then took 11:51, 13:16 and 14:58, the last two with the tests of format 6. The last shared the machine for its first minutes.

## A failure that the harness caused

In one run, `PromisesUnderFaultsTest` lost a node with exit status 129, in the second in which the shell that had started the suite in the
background exited. A test had paused a node. When a process group with a stopped member is orphaned, the kernel sends SIGHUP to all of it. Start
long runs with `setsid`. This may also explain [a node that exited after a freeze](bugs/node-exited-during-fault-test.md).

## A test that the higher load exposed

`RecoveryTest.plannedStopHandsNoShardToNodeThatIsStillStarting` failed once, 1.8 s after its site was created. It assumes that the other follower has
finished starting, and never waited for that; a leader with two starting followers may choose either. It now waits. The run left no log, so that
cause is inferred. The linters now run under `nice`.

`ExclusionTest`'s set-up timed out once at a load average of 130: after one node's restart and another's stop, the exclusion never committed. That is
undiagnosed, and the test is unchanged. The cluster module's tests now start after the server module's, when the peak has passed.

## Two tests that were changed after they failed

A model that wrote neither change read both; it ran no mutation.

- `2481e4a6` raised a progress timeout from 6 to 12 s. Each hop still takes 16 s, so the push outlasts the timeout, which is what the test is about.
  That a healthy stream reports no progress for 4.5 s is a weakness of the product, which the change hides.
- `033e2f59` asks a staying node whether the removal has ended, and adds a read. The old condition, that the removed node learns of it, is not promised.

## Finding races with a long round trip

Intermittent failures stopped two landings, and each full run showed a different one. Repeating the suite finds about one a run. A read at another site that does not wait for the delivery usually wins its race,
because the tests' link takes 10 ms. So `-Dlegate.roundTripMillis=700` now makes it lose. With the fix of `ReviewApiTest` reverted, that test fails at once. The 359 tests of the shared cluster passed, at a load average of 200 to 400.
Of 635 further tests with several sites, these failed for the round trip:

| Test | Cause | Change |
|---|---|---|
| `SnapshotEmailTest` | **The product lost an email.** A rejoining site read a snapshot's events before its admission, and left their messages to the primary, which had left them to it. | The worker waits for the admission. |
| `RestoreWithoutPeersTest` | A promotion told the operator to name a site with `--lost` whose link was only coming up. | It waits up to 10 s for the link. |
| `SecretPurgeTest` | The purge of a blob dropped the commit that the next request named. | The test, and the manual, purge the commit first. |
| `ReviewTargetTest`, twice | A poll at the replica ended with a 404 before the review had arrived. | It polls on. |

`TunnelTest` failed too: no tunnel came up over two links of 700 ms each. That was not diagnosed. Tests that set their own round trip, and the history checker's, were not run this way.
The failure that stopped the second landing had [another cause](bugs/proxy-exhausts-direct-memory.md).
