# A site refused pushes after 100 GiB of backlog

**Found by** the developers, who are models.

**Symptom.** With default settings a site would have refused every push with objects, and the primary every merge, a third of the
way through an outage with 300 GB of packs.

**Cause.** `federation.outboxLimitBytes` defaulted to 100 GiB, although undelivered packs are the stored packs themselves and take
no further space.

**Fix.** There is no default limit. The check of free disk space still applies.

**Cost.** The backlog, and so the time to drain it, has no bound unless the operator sets one.

**Tests.** `NodeConfigTest.limitsTheOutboxOnlyByDiskSpaceByDefault`. We did not build a backlog above 100 GiB.
