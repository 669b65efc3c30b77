# A switchover or a subscription dropped email that had not been sent yet

**Found by** a tester (a model).

**Symptom.** The recipient's home site did not store the project, and the SMTP server was down. After a switchover or a subscription of that site, no site sent the waiting message.

**Cause.** The sender was chosen from the project's current sites. The choice moved to a site that had already passed the record.

**Fix.** The home site sends only records that follow its subscription, and otherwise the primary of the record's catalog version does.

**Test.** `SubscriptionEmailTest`, which failed before the fix. The suite has no case with a switchover.
