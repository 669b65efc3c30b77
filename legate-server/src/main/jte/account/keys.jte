@import dev.legate.core.proto.SshKey
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import java.time.Instant
@import java.time.LocalDate
@import java.time.ZoneOffset
@param Page page
@param Slice<SshKey> keys
@template.account.layout(page = page, title = "SSH keys", content = @`
  <ul class="card item-list">
    @for(SshKey key : keys.items())
      <li>
        <div class="grow">
          <strong>${key.getTitle()}</strong>
          <div class="muted small">
            <code>${key.getFingerprint()}</code> · added @template.ui.time(Instant.ofEpochMilli(key.getCreatedAtMillis()))
            @if(key.getExpiresAtMillis() != 0)
              · valid until ${LocalDate.ofInstant(Instant.ofEpochMilli(key.getExpiresAtMillis()), ZoneOffset.UTC).toString()}
            @endif
          </div>
        </div>
        @template.ui.form(page = page, action = "/settings/keys/" + key.getId() + "/delete", requiredSite = page.primary(), content = @`
          <button class="button small danger" data-confirm="Remove this key? Sessions, tokens and keys that were created with it end too.">Remove</button>
        `)
      </li>
    @else
      <li class="muted">You have no SSH keys.</li>
    @endfor
  </ul>
  @template.ui.pager(keys)
  @template.ui.form(page = page, action = "/settings/keys", layout = "card card-body stack", requiredSite = page.primary(), content = @`
    <h2>New key</h2>
    <label class="field">Public key <textarea name="key" required spellcheck="false" placeholder="The content of ~/.ssh/id_ed25519.pub"></textarea></label>
    <label class="field">Title <input name="title" placeholder="Defaults to the key's comment"></label>
    <div><button class="button primary">Add key</button></div>
  `)
`)
