# A half-copied site of format 6 could be promoted after the upgrade

**Found by** a tester (a model), and by a model that read the code.

**Symptom.** Format 6 began `site add`, both sites were upgraded before the copy ended, and the primary was lost. The promotion succeeded, and every project was empty.

**Cause.** An incomplete copy blocks a promotion if its project is older than the site's admission. Format 6 stored neither version, so both were 0.

**Fix.** Equal versions block too. Two records never have one version, so that affects only earlier formats.

**Test.** The tester's script on real processes. The suite has none.
