# `site verify` exits with 0 without comparing a project in transit

**Open.**

- **Found by** the developers, who were models.
- **Symptom:** a project with records in transit is counted, and its content is checked, but its refs are not compared with the peer's.
  The command can therefore exit with 0 over a difference.
- **Cause:** checksums of refs are comparable only when both sites have the same records.
- **Possible fix, not tried:** repeat the comparison of those projects for a while, then fail and name the rest.
- **Test:** `SiteVerifyTest.failsForAProjectThatItCouldNotCompare`, which is expected to fail.
