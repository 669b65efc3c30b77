@import dev.legate.server.web.review.Mark
@param Mark mark
<span class="toned ${mark.tone()}" role="img" aria-label="${mark.text()}" title="${mark.text()}">@template.ui.icon(mark.icon())</span>
