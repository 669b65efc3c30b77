# A lease default that was refused as final takes effect (open)

**Found by** a tester (a model), on real processes.

**Symptom.** `PUT /orgs/ORG/lease-defaults` at a replica gets 504 in the first seconds of a silent cut. Its repeat under the same `Idempotency-Key` is
refused as final. After the cut the default is stored, and moves the projects' leases.

**Likely cause.** `LeaseDefaults` calls the primary without storing an attempt, so `RefusedKeys` finds none that is unanswered, and nothing cancels
it.

**Fix.** No fix tried.

**Test.** None. The first request must precede the detection of the cut.
