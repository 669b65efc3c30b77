@import dev.legate.server.web.admin.UserPages.UserRow
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@param Page page
@param Slice<UserRow> users
@template.layout.document(page = page, title = "Users", content = @`
  <form class="row">
    <h1 class="grow">Users</h1>
    <label><input type="checkbox" name="suspended" checked="${!page.getParameter("suspended").isEmpty()}"> Only suspended users</label>
    <input type="search" name="q" value="${page.getParameter("q")}" aria-label="Filter by name or email" placeholder="Filter by name or email">
    <button class="button">Filter</button>
  </form>
  <p class="muted">A suspension that holds only at another site is listed at that site.</p>
  <ul class="card item-list">
    @for(UserRow user : users.items())
      <li>
        @template.ui.avatar(user.account().getLogin())
        <div class="grow">
          <strong>${user.account().getLogin()}</strong>
          <span class="muted">${user.account().getDisplayName()} ${user.account().getEmail()}</span>
        </div>
        @if(user.account().getSuspended())
          <span class="badge danger">suspended at all sites</span>
        @endif
        @if(user.isSuspendedLocally())
          <span class="badge danger">suspended at ${page.site()}</span>
        @endif
      </li>
    @else
      <li class="muted">No users found.</li>
    @endfor
  </ul>
  @template.ui.pager(users)
`)
