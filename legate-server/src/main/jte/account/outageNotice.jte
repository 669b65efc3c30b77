@import dev.legate.server.web.page.Page
@param Page page
@if(!page.isReachable(page.primary()))
  <p class="notice warning">
    ${page.primary()} is unreachable. A first sign-in, and tokens or keys that were added during the outage, work here once the link
    returns. Use an older token, or an older SSH key with the command on the sign-in page.
  </p>
@endif
