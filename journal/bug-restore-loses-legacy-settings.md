# A restore lost the webhooks that format 3 had stored

**Found by:** two independent testers, both models.

**Symptom:** A hook was created in format 3 after a backup. The sites were upgraded, and one was restored from that backup. It recovered
everything from its peer except the hook.

**Cause:** Format 3 stored hooks as local entries, which no peer receives. Later formats read those entries, but replicated a setting only
when it changed. Local suspensions and lease defaults had the same gap. So had, until format 5, the addresses from `legate site add`,
without which a restored primary waits for that replica.

**Fix:** After an upgrade, a site writes each such entry once as a replicated setting, unless a setting already overrides it.

**Cost:** Each appears in the audit log, without an actor.

**Limit:** Format 3 kept no record of a deletion, so a restore brings back a setting that it deleted after the backup. A fix was
drafted but not run or merged: a peer remembers that it has all of a site's settings, and the recovery then deletes the remaining local entries.

**Test:** `LegacySettingsTest`. Its `restoreOmitsHookThatFormat3Deleted` is expected to fail.
