@import static dev.legate.server.web.page.Formats.formatNumber
@param int additions
@param int deletions
<span class="line-counts"><span class="toned success">+${formatNumber(additions)}</span> <span class="toned danger">−${formatNumber(deletions)}</span></span>
