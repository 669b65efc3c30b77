@import dev.legate.server.web.page.Page
@param Page page
@param String site
@param String action
@if(!page.isReachable(site))
  <p class="notice warning">${action} needs ${site}, which is unreachable now.</p>
@endif
