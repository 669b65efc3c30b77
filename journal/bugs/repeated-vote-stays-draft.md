# A repeated vote stayed as a draft

**Found by.** An independent tester, a model.

**How it showed.** A vote under one `Idempotency-Key` got 504 twice, and then 200. It was published and still a draft,
and publishing that listed it twice.

**Cause.** Each attempt drew new draft IDs, and the second overwrote those under which the first had been sent.

**Fix.** Draft IDs derive from the request ID. A repeat of a published request leaves the draft alone.

**Cost.** None.

**Test.** `QueuedVoteTest.voteThatWasUnansweredTwiceLeavesNoDraft`. It is skipped if the cut is detected before the
first attempt is sent.
