# A request took effect after its repeat was refused

**Found by** the developers, and extended by an independent tester. All are models.

**Symptom.** A merge stalled on a paused node, its repeat got 405, and the review merged when the node resumed. The repeats of a
stack merge and of a vote were refused in a cut while their first attempts were on the link. The repeat of an applied rename got
404.

**Cause.** A refusal was not stored under its key, and each route decided for itself whether to consult the request table before
refusing.

**Fix.** `Dispatcher` passes every definite refusal of a keyed write to `RefusedKeys`, as each GraphQL mutation does. It commits a
row that stops the key's commands and cancels their unanswered attempts. It answers 504 instead if one has taken effect or cannot
be canceled. A repeated rename returns its recorded change. The history checker's exemption for paused nodes is removed. A failed
access check still concerns only its own attempt, because a caller without access must not write rows.

**Cost.** A keyed refusal takes two commits, and a keyed write outside a project one read barrier. A client needs a new key to try
again after a refusal, as the web forms now do. A route that refuses a repeat before it looks for the first result answers 504,
not that result.

**Tests.** `RepeatedWriteTest`: `refusalStopsEveryOtherAttemptOfItsKey`, `refusalOfAMutationStopsItsOtherAttempts` and
`neverRefusesARequestThatTookEffect`. `RequestTableTest.refusalOfARequestCoversItsSteps`.
