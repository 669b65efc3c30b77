# A lease default that was refused as final took effect

**Found by** a tester (a model), on real processes.

**Symptom.** `PUT /orgs/ORG/lease-defaults` at a replica got 504 in the first seconds of a silent cut. Its repeat under the same `Idempotency-Key` was
refused as final. After the cut the default was stored, and moved the projects' leases.

**Cause.** `LeaseDefaults` called the primary without storing an attempt, so `RefusedKeys` found none that was unanswered, and nothing canceled it.

**Fix.** The call is an attempt in the request table, as a merge at another site is.

**Cost.** One more local commit for a request with a key.

**Test.** `SilentCutTest.leaseDefaultIsStoredExactlyIfItsRequestSucceeds`.
