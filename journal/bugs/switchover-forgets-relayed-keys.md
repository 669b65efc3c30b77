# A switchover let a relayed Idempotency-Key run again

**Found by:** an independent tester, a model.

**Symptom:** A site relayed a merge that was refused, and an edit that changed nothing. After a switchover their repeats merged, and reopened a closed review.

**Cause:** Such an outcome has no record, so only the primary that gave it stores it. The repeat went to the new primary.

**Fix:** The primary marks such a response with a header. Before the relaying site passes it on, it stores which site has closed the key. While another site is the primary,
a repeat ends as `outcome unknown`.

**Rejected:** Answering so for every key that was relayed to a former primary. A request that the switchover interrupted could never finish.

**Cost:** One more catalog commit at the relaying site for such a response.

**Open:** The webhooks that a relayed request created stay at the former primary.

**Test:** `RepeatAfterSwitchoverTest`.
