# The history checker required an acknowledgement for a push whose branch was gone

- **Found by:** A developer, which was a model, in a run of CI.
- **Symptom:** `PromisesUnderFaultsTest` failed with `Some requests kept failing after the last fault`: all 236 late copies of a push
  ended as unknown.
- **Cause:** The checker requires every kind of request to be acknowledged after the last fault, and sent a copy only after deleting its
  branch. That acknowledgement is [the one that lost pushes](push-lost-after-redirect.md).
- **Fix:** The client sends a further copy before the deletion. The later copy and all checks are unchanged.
- **Test:** `PromisesUnderFaultsTest`.
