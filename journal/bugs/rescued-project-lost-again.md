# A rescued project disappeared in the next rescue

**Found by** an independent tester, a model.

**Symptom.** A rejoin recreated a project that only the former primary had. A third site that had not received this was then promoted. After both other
sites had rejoined, no site had the project, and `site verify` passed.

**Cause.** A catalog record counted as a creation only if the project's creation time was the record's time. A rescue keeps the original time, so its
record was listed as an edit. No rejoin then visited the project's copies.

**Fix.** A record with the project's `recreated` marker is a creation too. The records of format 6 have that marker.

**Cost.** None.

**Test.** `CatalogRescueTest.recreatesAProjectThatALostRescueHadRecreated`.
