# A restore lost the drafts from after the backup (undelivered writes remain lost)

**Found by.** The developers, models, had recorded it. An independent tester, a model, reproduced it.

**How it showed.** A reviewer drafted a comment while the link was up. The site was then restored from an earlier backup,
and the draft was gone, although the peers were intact.

**Cause.** A draft was a site-local write, so no peer had a copy to return.

**Fix.** Each change of a draft is a record. `Drafts` keys its rows by site, so sites never conflict and each shows only its own.
A record has only the changed bytes: whole drafts would cost 250 MiB for one draft that grows to the limits. A `SiteSetting` was
not used for that reason, and because settings appear in the audit log.

**Impossible.** A draft or a queued vote from a cut is lost if its site is restored before it is delivered. No other copy can exist,
and [`site status` counts it as pending](queued-vote-not-pending.md). The tester's script queues its vote in a cut, so it still fails.

**Not covered.** A draft of format 4 stays local until its next change. Viewed marks and sessions stay local.

**Cost.** Every site stores users' private text, which stays in the log for `cluster.recordRetention` after it is discarded.
A draft can no longer change in an archived or rolled-back project, or at a read-only site.

**Test.** `RestoredDraftTest`, seen to fail first, and `DraftRestoreTest`, whose case of the queued vote is expected to fail.
