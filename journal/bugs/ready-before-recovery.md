# A restarted node was ready before it could replace another

- **Found by:** A model that read the code after `ExclusionTest`'s set-up had timed out once at a load average of 130. That run left no log, so this is only its likely cause.
- **Symptom:** One node restarted and became ready, and another stopped. The shard then committed nothing.
- **Cause:** Readiness required only that the copy had applied the leader's commit index. In an idle shard it has that at its start. Two things could still be missing:
  - The comparison of logs, which needs both other members. Without it the member never votes.
  - A connection from the leader. Until then the leader takes the member for stopped, and can propose its exclusion, which then cannot commit.
- **Fix:** A node starts up only when each of its members has recovered and has heard from a leader.
- **Cost:** Readiness can follow one heartbeat later.
- **Test:** `RollingRestartTest` stops the next node as soon as the last one is ready. It was **not seen to fail** without the fix, also not in 45 restarts with pauses of 0 to 440 ms. The window needs a starved thread.
