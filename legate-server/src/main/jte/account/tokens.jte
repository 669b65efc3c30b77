@import dev.legate.core.proto.AccessToken
@import dev.legate.server.auth.TokenScope
@import dev.legate.server.web.account.CredentialPages
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import java.time.Instant
@param Page page
@param Slice<AccessToken> tokens
@param String newSecret
@param boolean shortened
@template.account.layout(page = page, title = "Access tokens", content = @`
  <p class="muted">A token is your password for Git over HTTP, and your credential for the REST API and the <code>legate</code> command.</p>
  @if(!newSecret.isEmpty())
    <div class="notice success stack tight" role="status">
      <strong>Copy your new token now. It cannot be shown again.</strong>
      @template.ui.copyField(newSecret)
    </div>
  @endif
  @if(shortened)
    <p class="notice warning">This token expires earlier than you asked: it cannot outlast the credential with which you signed in.</p>
  @endif
  <ul class="card item-list">
    @for(AccessToken token : tokens.items())
      <li>
        <div class="grow">
          <strong>${token.getNote().isEmpty() ? "Unnamed token" : token.getNote()}</strong>
          @for(String scope : token.getScopesList())
            <span class="ref">${scope}</span>
          @endfor
          <div class="muted small">
            Created @template.ui.time(Instant.ofEpochMilli(token.getCreatedAtMillis())) · Expiry:
            @if(token.getExpiresAtMillis() == 0)
              none
            @else
              @template.ui.time(Instant.ofEpochMilli(token.getExpiresAtMillis()))
            @endif
          </div>
        </div>
        @template.ui.form(page = page, action = "/settings/tokens/" + token.getId() + "/delete", requiredSite = page.primary(), content = @`
          <button class="button small danger" data-confirm="Revoke this token? Sessions, tokens and SSH keys that were created with it end too.">Revoke</button>
        `)
      </li>
    @else
      <li class="muted">You have no tokens.</li>
    @endfor
  </ul>
  @template.ui.pager(tokens)
  @template.ui.form(page = page, action = "/settings/tokens", layout = "card card-body stack", requiredSite = page.primary(), content = @`
    <h2>New token</h2>
    <div class="row">
      <label class="field grow">Name <input name="note" required></label>
      <label class="field">Lifetime in days <input type="number" name="lifetime_days" value="90" min="1" max="3650" required></label>
    </div>
    <div>
      @for(TokenScope scope : page.user().scopes())
        @if(scope != TokenScope.SITE_ADMIN || page.user().isSiteAdmin())
          <label class="choice">
            <input type="checkbox" name="scope" value="${scope.toString()}" checked="${scope == TokenScope.REPO}">
            <code>${scope.toString()}</code>
            <span class="muted">${CredentialPages.describeScope(scope)}</span>
          </label>
        @endif
      @endfor
    </div>
    <div><button class="button primary">Create token</button></div>
  `)
`)
