@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@param Page page
@param boolean oidcEnabled
!{String returnUrl = page.getParameter("return_to");}
@template.layout.document(page = page, title = "Sign in", width = "narrow", content = @`
  <div>
    <p class="caption">${page.site()}</p>
    <h1>Sign in to Legate</h1>
  </div>
  @template.account.outageNotice(page)
  @if(oidcEnabled)
    <a class="button primary" href="${Urls.addParameter("/login/oidc", "return_to", returnUrl)}" data-return-url>Continue with single sign-on</a>
  @endif
  @template.ui.form(page = page, action = "/login", layout = "card card-body stack", content = @`
    <input type="hidden" data-return-url name="return_to" value="${returnUrl}">
    <label class="field">Access token <input type="password" name="token" autocomplete="current-password" required autofocus="${!oidcEnabled}"></label>
    <button class="button ${oidcEnabled ? "" : "primary"}">Sign in</button>
  `)
  <div class="stack tight">
    <p class="muted">With an SSH key, get a one-time sign-in link from this site. That works while other sites are unreachable.</p>
    @template.ui.copyField("ssh " + page.sshUrl() + " login")
  </div>
`)
