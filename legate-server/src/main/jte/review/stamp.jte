@import dev.legate.core.proto.WriteStamp
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.ReviewContext
@import java.time.Instant
@param Page page
@param ReviewContext context
@param WriteStamp stamp
<span class="muted small">@template.ui.time(Instant.ofEpochMilli(stamp.getTimeMillis()))</span>
@template.ui.finality(page, context.isFinal(stamp), stamp.getSequence())
