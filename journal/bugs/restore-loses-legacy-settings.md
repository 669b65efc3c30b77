# A restore lost the webhooks that format 3 had stored

**Found by:** two independent testers, both models.

**Symptom:** A hook was created in format 3 after a backup. The sites were upgraded, and one was restored from that backup. It recovered
everything from its peer except the hook.

**Cause:** Format 3 stored hooks as local entries, which no peer receives. Later formats read those entries, but replicated a setting only
when it changed. Local suspensions and lease defaults had the same gap. So had, until format 5, the addresses from `legate site add`,
without which a restored primary waits for that replica.

**Fix:** After an upgrade, a site writes each such entry once as a replicated setting, unless a setting already overrides it.

**Cost:** Each appears in the audit log, without an actor.

**Deleted hooks:** Format 3 kept no record of a deletion, so a restore brought back a hook that it deleted after the backup. A site that has
issued more hook IDs than it has rows for now also writes the setting `legacy_webhooks`, after it has replicated its hooks. A recovery that
gets this setting deletes the hooks that only its backup has. Other sites write nothing.

**Open:** A restore still brings back a local suspension that format 3 ended, and probably a lease default that it removed (read). Neither leaves a trace
like the counter of hook IDs. A marker at every site would add a catalog record to each installation, and a wrong one would end a suspension.

**Test:** `LegacySettingsTest`. Its `restoreOmitsSuspensionThatFormat3Ended` is expected to fail.

**Fixed** for suspensions: `backup restore` names those that only a format 3 entry holds, and refuses the backup without `--confirm-suspensions`.
