# A fetch during a rejoin moved the user's prefix to the primary

**Found by** a tester (a model), on real processes.

**Symptom.** A user fetches at a replica while it rejoins. Her later branches under `USER/` belong to the primary, and cannot be pushed in a cut.

**Cause.** The primary counts the relayed request as its own user's activity in `PersonalScopes`, and the replica cannot claim the prefix again
for 12 hours.

**Fix.** A relayed fetch or push, over HTTP or SSH, does not count as activity at the primary.

**Cost.** A user whose site does not store the project moves the prefix nowhere. If another replica has it, the primary forwards her pushes there.

**Test.** `RelayedProjectTest.relayedRequestsMoveNoPersonalScope`, which failed before the fix. It uses an unsubscribed site, which relays as a rejoining one does.
