# Four pushes that were run again in order never succeeded

**Found by** an independent tester, a model, in the unreleased fix for [copies of a push](push-copies.md).

**Symptom.** Four pushes were refused in a cut. Afterwards the same loop was told "run this push again" in every round.

**Cause.** Each such answer ends one generation, so four of them bring every push back to the residue of its own row, which
matched for 24 hours.

**Fix.** A row matches in only one later generation. After that answer, the next run counts as new in any generation.

**Cost.** Each of the four still fails once, and a loop that creates and deletes exactly four branches at one commit fails in
every second round. A second delayed copy of a refused push counts as new if it arrives four or more generations after a first one
that was itself that late. The row of an applied push [matches every time again](second-late-copy-applies.md).

**Tests.** `RequestTableTest.asksOnlyOnceToRunEachOfFourRefusedPushesAgain`. The remaining failure is open, with the expected failure
`appliesARevertedPushThatIsRunAgainAfterFourGenerations`.
