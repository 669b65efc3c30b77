# `site verify` exited with 0 without comparing a project in transit

- **Found by** the developers, who were models.
- **Symptom:** a project with records in transit was counted, but its refs were not compared with the peer's. The command could
  therefore exit with 0 over a difference.
- **Cause:** checksums of refs are comparable only when both sites have the same records.
- **Fix:** the command repeats the comparison of those projects for 15 s, and then fails and names the rest.
- **Cost:** it fails during a drain, and for a project whose writes never pause for a round trip.
- **Test:** `SiteVerifyTest`.
