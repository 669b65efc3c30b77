# After a site's pause, writes got a time from before they were sent

- **Found by:** An independent tester, which was a model.
- **Symptom:** After all nodes of a site had been paused for 20 s, some statuses had a `created_at` 15 s before their request. Every clock was right.
- **Cause:** Since `4daf6c90`, a node stamps its writes at most 5 s after the time of most nodes. It took that time from the peers' last
  replies without adding their age. A peer also replied with the time of its last round of pings, which preceded the pause.
- **Other effects,** from reading the code: a revocation got the same early time, so the audit log could flag writes that preceded it. A replica's
  early stamp could hide a flag. Revocations apply by catalog version, and tokens, keys and sessions expire by the node's own clock, so access was not affected.
- **Fix:** The upper bound adds the monotonic time since the ping was sent, which also covers a reply that was buffered during the pause.
  A reply has the current time. The lower bound, which retention uses, adds no age, because an early value only delays a deletion.
- **Limit:** If a host's suspension also stops its monotonic clock, the bound is early until the next replies arrive.
- **Test:** `HealthMonitorTest.timesAdvanceWhileNoPingIsSent`.
