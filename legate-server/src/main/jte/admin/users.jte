@import dev.legate.server.web.admin.UserPages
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
          <a class="title-link" href="${UserPages.getUserUrl(user.account())}">${user.account().getLogin()}</a>
          <span class="muted">${user.account().getDisplayName()} ${user.account().getEmail()}</span>
        </div>
        @template.admin.userBadges(page, user)
      </li>
    @else
      <li class="muted">No users found.</li>
    @endfor
  </ul>
  @template.ui.pager(users)
  @template.ui.unreachable(page, page.primary(), "Creating a user")
  @template.ui.form(page = page, action = "/-/users", layout = "card card-body row bottom", requiredSite = page.primary(), content = @`
    <label class="field grow">Login <input name="login" required></label>
    <label class="field grow">Name <input name="name"></label>
    <label class="field grow">Email address <input type="email" name="email"></label>
    <button class="button primary">Create user</button>
  `)
`)
