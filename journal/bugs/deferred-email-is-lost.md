# A deferred email delayed others, and was then dropped

- **Found by:** The developers, which were models.
- **Symptom:** While the SMTP server deferred one message, as for a full mailbox, all later messages of the project waited. After 30
  minutes the message was dropped. So a server that answered 451 or 452 to everything for an hour lost messages.
- **Cause:** One cursor described a project's progress, so a message could only stop it or be skipped.
- **Fix:** The cursor passes a deferred message in the same write that stores the message's position. Each such message is retried by
  itself, until it is sent or rejected, or is no longer due.
- **Cost:** A deferred message can arrive after a later one. A node of an earlier build ignores the stored positions.
- **Test:** `DeferredEmailTest`. It does not wait for 30 minutes; the limit on attempts no longer exists.
