# A half-copied site of format 6 could be promoted after the upgrade

**Found by** a tester (a model), and by a model that read the code.

**Symptom.** Format 6 began `site add`, both sites were upgraded before the copy ended, and the primary was lost. The promotion succeeded, and every project was empty.

**Cause.** An incomplete copy blocks a promotion if its project is older than the site's admission. Format 6 stored neither version, so both were 0.

**Fix.** Equal versions block too. Two records never have one version, so that affects only earlier formats.

That missed a copy of which a rejoin of format 6 had received the first records: it has no mark of having begun empty, and passed for complete. During such a rejoin, each adopted copy now blocks
a promotion until it is admitted, also an intact one. `--allow-missing-projects` overrides that.

**Not fixed (read).** Such a site can be promoted with only a part of the catalog.

**Test.** `PartialCopyTest`. Its case with a rejoin failed before the fix; the other was written afterwards.
