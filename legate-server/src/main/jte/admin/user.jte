@import dev.legate.core.proto.Account
@import dev.legate.server.web.admin.UserPages
@import dev.legate.server.web.page.Page
@param Page page
@param UserPages.UserRow user
@param int tokenCount
@param int keyCount
@param String newSecret
!{Account account = user.account();}
!{String url = UserPages.getUserUrl(account);}
@template.layout.document(page = page, title = account.getLogin(), width = "narrow", content = @`
  <div class="row">
    <h1 class="grow">${account.getLogin()}</h1>
    @template.admin.userBadges(page, user)
  </div>
  @template.ui.unreachable(page, page.primary(), "Every change but a suspension at this site")
  @if(!newSecret.isEmpty())
    <div class="notice success stack tight" role="status">
      <strong>Give this token to ${account.getLogin()}, who can sign in with it. It cannot be shown again.</strong>
      @template.ui.copyField(newSecret)
    </div>
  @endif
  @template.ui.form(page = page, action = url, layout = "card card-body stack", requiredSite = page.primary(), content = @`
    @template.ui.originals(UserPages.toFormValues(account))
    <label class="field">Name <input name="name" value="${account.getDisplayName()}"></label>
    <label class="field">Email address <input type="email" name="email" value="${account.getEmail()}"></label>
    <label class="choice"><input type="checkbox" name="site_admin" checked="${account.getSiteAdmin()}"> Administers the installation</label>
    <div class="row"><button class="button primary">Save user</button> @template.ui.unsaved()</div>
  `)
  <section class="card card-body stack">
    <h2>Access</h2>
    <p class="muted">Tokens: ${tokenCount}. SSH keys: ${keyCount}. A suspension disables all of them, and ends the user's sessions.</p>
    <div class="row">
      @template.ui.form(page = page, action = url + "/suspension", requiredSite = page.primary(), content = @`
        @if(account.getSuspended())
          <button class="button" name="suspended" value="false">End the suspension at all sites</button>
        @else
          <button class="button danger" name="suspended" value="true" data-confirm="Suspend ${account.getLogin()} at all sites?">Suspend at all sites</button>
        @endif
      `)
      @template.ui.form(page = page, action = url + "/local-suspension", content = @`
        @if(user.isSuspendedLocally())
          <button class="button" name="suspended" value="false">End the suspension at ${page.site()}</button>
        @else
          <button class="button danger" name="suspended" value="true" data-confirm="Suspend ${account.getLogin()} at ${page.site()} only?">Suspend at ${page.site()} only</button>
        @endif
      `)
    </div>
    @template.ui.form(page = page, action = url + "/tokens", layout = "row bottom", requiredSite = page.primary(), content = @`
      <label class="field">Lifetime in days <input type="number" name="lifetime_days" value="90" min="1" max="3650" required></label>
      <button class="button">Create token</button>
    `)
  </section>
`)
