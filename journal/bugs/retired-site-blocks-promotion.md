# A promotion took records of a retired site, and never ended

- **Found by:** CI, twice, in `RestoreAfterRetirementTest`. A model found the cause by reading.
- **Symptom:** A primary was restored from before a replica's retirement. Its promotion stayed at "0 of 1 projects", or at "the catalog's records are on their way", with no reason.
- **Cause:** The restored catalog lists the retired site as active, so the candidate collected from it. If one of its orphans was applied before a survivor delivered the seal, the seal was refused for good. There were two ways:
  - In the catalog, the orphan and the seal simply raced.
  - In a project, the site had to become a source. That happened if the retirement arrived during the fence calls, because the later check looked only for new participants.
- **Fix:** Each survivor's answer to the fence lists the sites that its catalog has sealed. The candidate stores those as lost before its own fence admits any record, and refuses their deliveries until the catalog's Promote.
  The catalog is promoted only if the participants are exactly those of the last fence calls. A candidate that is blocked by a seal all the same now says so, and names the site to promote instead.
- **Still possible:** A survivor has a project's seal but not the catalog's, and the retired site's orphan arrives first. That ends in the new message, and loses nothing.
- **Cost:** One more round of fence calls if a site is sealed.
- **Test:** `RestoreAfterRetirementTest.retiredSitesCatalogRecordDoesNotOvertakeItsSeal` puts a backlog before the seal, and failed without the fix. The second way was not forced, because the emulated links share one delay.
  The new message has no test.
