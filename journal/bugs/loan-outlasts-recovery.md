# A loan that returned at the end of a recovery stayed open

**Found by** the developers, who are models, in the source.

**Symptom.** The review took no revision until the project's next lease change.

**Cause.** A recovering site writes no response to a record, and ended loans only in the record that adopts its incarnation.

**Fix.** The site repeats the adoption in every project once it is writable, and that command ends loans even if it changes nothing else.

**Cost.** One more command for each project after a recovery. A crash during that pass leaves the rest to the next lease change.

**Test.** `ReviewLoansTest.loanThatReturnsAfterTheAdoptionEndsWithTheRecovery`.
