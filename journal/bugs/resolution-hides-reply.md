# Resolving a thread hid a reply that its user had not seen

**Found by.** An independent tester, a model.

**How it showed.** A reply arrived after a page was loaded, or after a resolving reply was drafted or queued. The
resolution collapsed it, and the review could merge.

**Cause.** A resolution covered the comments that the thread had when the command ran.

**Fix.** The page's forms, also that of a suggestion, and each draft carry the number of comments that the thread had. If it has more, it stays open
and the page shows them. A queued review is [published at once](queued-vote-erased.md), so a concurrent reply
reopens its threads. The REST API carries no count, so a resolution through it covers all that its site has.

**Cost.** None.

**Test.** `UnseenReplyTest`, in a browser.
