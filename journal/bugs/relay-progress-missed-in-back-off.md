# A push between two replicas timed out in the pause before its resend

- **Found by:** A run of the whole suite, in `RelayedBacklogTest`. A model read its logs.
- **Symptom:** A push to another replica's branch ended as `outcome unknown`, "made no progress for 12 s", while the primary was passing its backlog on.
- **Cause:** After an unanswered call, the caller asked the primary for the [relay's progress](relayed-push-times-out.md) only if its deadline had passed. It then paused for 100 ms, and gave up if the deadline had passed.
  The call's timeout equals that deadline, and a stream's progress is observed on another thread shortly after the call is sent. If that took a few to 100 ms, the deadline passed during the pause, and nobody asked.
- **Fix:** The one place that gives up asks first.
- **Cost:** None.
- **Test:** `RelayedBacklogTest.relayedPushOutlastsTheProgressTimeoutWhileTheBacklogBeforeItAdvances`, unchanged. With a pause of 40 ms added to `observeStreamProgress`, it failed with the same message before the fix, and passed after it.
  That pause is not committed, so the suite meets this order only by chance.
