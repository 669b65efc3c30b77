# A restored hook stopped in a project that a promoted site had written

- **Found by:** `RestoreSettingsTest`, when the webhook periods and the failover were first merged.
- **Symptom:** After a rejoin the hook got no events, and the node logged `Consumer failed` with `For input string: "101#101"`.
- **Cause:** `ActivePeriods.getCommonStart` passed a stream's name to `VersionVectors.advance`, which takes a site's. Both are strings, and they are equal
  until a site takes a new incarnation.
- **Fix:** It passes the site. The other callers outside the stream and failover packages were read, and are right. A type for streams would prevent it.
