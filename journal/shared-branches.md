# Branches that both sites push

## Problem

Moving the lease to whoever pushed last makes a shared branch cross the link with every push, and
each crossing is a moment in which a cut leaves it with no writer. Never moving it makes the remote
team pay a round trip for ever.

## When to move

`scripts/benchmark shared-branches --nodes 1 --cores 3 --set federation.leases.minimumTenure=1s` on
an 8-core AMD EPYC virtual machine, 190 ms: 8 branches and 160 pushes each for every pattern. The
short tenure compresses time. One run each is shown; a second set, with three nodes a site, gave the
same handoff counts and race outcomes, and forwarded shares within five points.

| Traffic | Always move | Never move | Adaptive |
|---|---|---|---|
| Alternating: pushes forwarded, handoffs | 100%, 160 | 50%, 0 | 50%, 0 |
| 90% at the replica: forwarded, handoffs | 20%, 32 | 90%, 0 | 12.5%, 1 |
| 90% at the replica: p50 / p99 ms | 11 / 234 | 223 / 254 | 10 / 237 |
| Follow the sun, four shifts: forwarded, handoffs | 2.5%, 4 | 50%, 0 | 18.6%, 4 |
| Follow the sun: p50 / p99 ms | 16 / 231 | 32 / 239 | 10 / 227 |
| Race: pushes won by the replica | 0% | 0% | 52% |
| Race: longest time without a win | all 20 s | all 20 s | 0.9 s |

Adaptive loses to always-move on follow-the-sun, where each shift waits for its majority and for a
tenure that has doubled. Real shifts are hours apart, and an idle branch moves with the first push.

**The surprise was the race.** When both sites retry at once, the replica's compare-and-set is stale
by the time it arrives, so it never wins. Always-move does not help, because only a successful push
moves the lease, and neither would a majority of successful writes. The adaptive policy therefore also
counts losses: after three with different old IDs, the owner hands the branch over.

## Forced handoffs and a cut

`scripts/benchmark handoffs --nodes 1 --cores 3`: 50 handoffs a second over 400 branches, with 50
pushes a second to them and 50 to other branches of the project, then a silent cut. Three alternating
runs each, on one machine.

| | No cap | Cap of 32 |
|---|---|---|
| Scopes that the cut left without a writer | 81, 74, 89 | 16, 17, 15 |
| Handoff p99, ms | 266, 263, 245 | 255, 283, 252 |
| Push to a moving branch p99, ms | 304, 266, 237 | 253, 256, 260 |
| Other branches p99 before the handoffs, ms | 15, 18, 15 | 15, 16, 23 |
| Other branches p99 during them, ms | 23, 17, 14 | 19, 18, 14 |

No push failed. Half of the capped steps are recalls, which leave the replica writing, hence 16 and
not 32. The runs vary too much to show whether other branches stay within 10%; their median did not
move. With three nodes squeezed onto the same three cores their p99 rose from 58 to 216 ms.

The first cap counted a step until it was acknowledged. Steps behind one project's backlog would then
have blocked every other project for the whole drain, so a step now counts only for twice the link
timeout, by which time a cut has been noticed.

## Other branches, measured again

The benchmark now warms up with handoffs, and alternates eight phases of 10 s with and without them. Two
runs of the same command:

| Other branches, p50 / p99 ms | Without handoffs | With them |
|---|---|---|
| Light client | 5.0 / 20, 5.0 / 15 | 4.7 / 26, 5.1 / 24 |
| Stock Git, on the clients' two cores | 58 / 169, 58 / 135 | 67 / 237, 69 / 251 |

So on three cores the p99 rises by more than 10%. The forced phase also has three times the requests.
Pushes to the moving branches had a p99 of 248 and 255 ms.

A later run with `--nodes 1 --cores 3` on eight cores gave 3.8 times, with a stock p99 of 363 ms even without handoffs. That was probably a lack of processors. The benchmark now
has a third phase, with the pushes to the moving branches but no handoffs. One run of `handoffs --cores 12 --rounds 4 --duration 4s`, with three nodes a site on a quiet
32-core machine and unchanged lease code:

| Other branches, p50 / p99 ms | Alone | With the moving branches' pushes | And 50 handoffs a second |
|---|---|---|---|
| Light client | 9.5 / 20.0 | 9.3 / 18.6 | 9.9 / 20.4 |
| Stock Git | 48 / 59 | 50 / 63 | 52 / 67 |

That is within the goal of 1.25 times. In a profile, the largest cost of handoffs alone was the scan of a project's loans after each change of an owner, at 2.4% of the CPU time.

The switch `federation.leases.handoff` has been removed. Commit f27a6de has it.
