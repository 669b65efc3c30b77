@import dev.legate.server.web.page.Page
@param Page page
@param String site
@param String action
<p class="notice warning" data-if-unreachable="${site}" hidden="${page.isReachable(site)}">${action} needs ${site}, which is unreachable now.</p>
