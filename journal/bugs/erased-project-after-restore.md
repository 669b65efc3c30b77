# An erased project stayed at a restored site

**Found by** the developers, who are models, and reproduced by an independent tester, a model.

**Symptom.** New backups still had its data.

**Cause.** Erasure required a closed copy, and no peer had the closing records any more.

**Fix.** A site erases its copy in any state once its catalog marks the project as erased.

**Cost.** None.

**Test.** `RecordStreamTest.erasesACopyFromBeforeTheDeletion`.
