@import static dev.legate.server.web.page.Formats.formatCurrent
@import static dev.legate.server.web.page.Formats.formatSentence
@import dev.legate.server.auth.TokenScope
@import dev.legate.server.web.page.Page
@import java.util.List
@param Page page
<div class="masthead">
  <a class="brand" href="/"><img src="${page.getAssetUrl("logo.svg")}" alt="" width="30" height="30">Legate</a>
  @if(page.isSignedIn())
    <nav aria-label="Main">
      <a href="/" data-shortcut="g d" aria-current="${formatCurrent(page.path().equals("/"))}">Dashboard</a>
      <a href="/pulls" data-shortcut="g r" aria-current="${formatCurrent(page.path().equals("/pulls"))}">Reviews</a>
      <a href="/projects" data-shortcut="g p" aria-current="${formatCurrent(page.path().equals("/projects"))}">Projects</a>
      @if(page.user().isSiteAdmin())
        <a href="/-/sites" aria-current="${formatCurrent(page.path().equals("/-/sites"))}">Sites</a>
        <a href="/-/users" aria-current="${formatCurrent(page.path().equals("/-/users"))}">Users</a>
        <a href="/-/audit" aria-current="${formatCurrent(page.path().equals("/-/audit"))}">Audit</a>
      @endif
    </nav>
    <form action="/pulls" role="search">
      <input type="search" name="q" aria-label="Search all reviews" placeholder="Search reviews">
    </form>
    @template.layout.siteLink(page)
    <details class="menu">
      <summary aria-label="Account of ${page.user().login()}">@template.ui.avatar(page.user().login())</summary>
      <div class="menu-panel">
        <a class="menu-item" href="/pulls?q=author:${page.user().login()}"><strong>${page.user().login()}</strong></a>
        <a class="menu-item" href="/organizations">Organizations</a>
        @if(page.user().scopes().contains(TokenScope.USER))
          <a class="menu-item" href="/settings/tokens">Access tokens</a>
          <a class="menu-item" href="/settings/keys">SSH keys</a>
        @else
          <span class="menu-item muted">To manage tokens and keys, sign in with the scope <code>user</code>.</span>
        @endif
        <button class="menu-item" type="button" data-show-shortcuts>Keyboard shortcuts</button>
        @template.ui.form(page = page, action = "/logout", content = @`<button class="menu-item">Sign out</button>`)
        <div class="segmented" role="group" aria-label="Theme">
          @for(String theme : List.of("system", "light", "dark"))
            <button type="button" data-preference="theme" value="${theme}" aria-pressed="${String.valueOf(theme.equals(page.theme()))}">${formatSentence(theme)}</button>
          @endfor
        </div>
      </div>
    </details>
  @endif
</div>
