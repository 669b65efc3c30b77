# A fetch during a rejoin moves the user's prefix to the primary (open)

**Found by** a tester (a model), on real processes.

**Symptom.** A user fetches at a replica while it rejoins. Her later branches under `USER/` belong to the primary, and cannot be pushed in a cut.

**Likely cause.** The primary counts the relayed request as its own user's activity in `PersonalScopes`, and the replica cannot claim the prefix again
for 12 hours.

**Fix.** No fix tried.

**Test.** None. The fetch must fall within the rejoin.
