@import dev.legate.server.web.admin.UserPages.UserRow
@import dev.legate.server.web.page.Page
@param Page page
@param UserRow user
@if(user.account().getSiteAdmin())
  <span class="badge info">administrator</span>
@endif
@if(user.account().getSuspended())
  <span class="badge danger">suspended at all sites</span>
@endif
@if(user.isSuspendedLocally())
  <span class="badge danger">suspended at ${page.site()}</span>
@endif
