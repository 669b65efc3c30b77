# A rejoin resumed review numbers from a copy that was replaying its history

**Found by** an independent tester, a model.

**Symptom.** A former primary had left a project and was copying it again when it and the primary were lost. After its rejoin, the promoted site issued review numbers that were in use.

**Cause.** The copy had reached only the time at which its site was the primary, and so reported the cursor of that time as the last one.

**Fix.** Only a copy in which the site is admitted reports a cursor.

**Cost.** Such a project keeps its long review numbers.

**Test.** `CopiesTest`.
