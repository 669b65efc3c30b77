# Open: a restore loses the drafts from after the backup

**Found by.** The developers, models, had recorded it. An independent tester, a model, reproduced it.

**How it shows.** A reviewer drafts a comment while the link is up. The site is then restored from an earlier backup,
and the draft is gone, although the peers are intact.

**Cause.** A draft is a site-local write, so no peer has a copy to return.

**Fix.** Not attempted. Drafts would have to be records. Every site would then store users' private text, and each
change of a draft would cross the link and stay in the log after the draft is discarded.

A vote that was queued in a cut is lost too if its site is restored before it is delivered. No other copy can exist,
and [`site status` counts it as pending](bug-queued-vote-not-pending.md).

**Test.** `DraftRestoreTest`, which is expected to fail.
