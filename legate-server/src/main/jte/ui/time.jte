@import static dev.legate.server.web.page.Formats.formatTime
@import java.time.Instant
@param Instant time
<time class="nowrap" datetime="${time.toString()}">${formatTime(time)}</time>