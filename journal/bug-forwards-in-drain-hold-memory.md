# Forwards that wait for a drain hold a node's memory

**Open.** Found by an independent tester, a model.

**Symptom.** While 32 pushes of tags waited behind a backlog with 9 MB of records, other users got status 429.

**Cause.** `CallOrdering.tryOvertake` scans the backlog, which reserves up to 64 MiB. The request keeps that estimate while it
waits for the stream.

It has no test yet.
