# A delayed closing logged four warnings a second

**Found by** an independent tester, a model.

**Symptom.** A recovering site repeated "Closing is delayed" for each closing project.

**Cause.** Every attempt logged its failure as a warning.

**Fix.** Only the first of a project's consecutive failures is a warning.

**Cost.** A change of the cause appears only in the debug log.

**Test.** None.
