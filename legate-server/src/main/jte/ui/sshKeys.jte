@import dev.legate.core.proto.SshKey
@import dev.legate.server.catalog.DeployKeyService
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import gg.jte.Content
@import java.time.Instant
@import java.time.LocalDate
@import java.time.ZoneOffset
@param Page page
@param Slice<SshKey> keys
@param String url
@param String confirmation
@param Content options = null
<ul class="card item-list">
  @for(SshKey key : keys.items())
    <li>
      <div class="grow">
        <strong>${key.getTitle()}</strong>
        <div class="muted small">
          <code>${key.getFingerprint()}</code> · added @template.ui.time(Instant.ofEpochMilli(key.getCreatedAtMillis()))
          @if(DeployKeyService.isReadOnly(key))
            · read-only
          @endif
          @if(key.getExpiresAtMillis() != 0)
            · valid until ${LocalDate.ofInstant(Instant.ofEpochMilli(key.getExpiresAtMillis()), ZoneOffset.UTC).toString()}
          @endif
        </div>
      </div>
      @template.ui.form(page = page, action = url + "/" + key.getId() + "/delete", requiredSite = page.primary(), content = @`
        <button class="button small danger" data-confirm="${confirmation}">Remove</button>
      `)
    </li>
  @else
    <li class="muted">No key has been added.</li>
  @endfor
</ul>
@template.ui.pager(keys)
@template.ui.form(page = page, action = url, layout = "card card-body stack", requiredSite = page.primary(), content = @`
  <h2>New key</h2>
  <label class="field">Public key <textarea name="key" required spellcheck="false" placeholder="The content of ~/.ssh/id_ed25519.pub"></textarea></label>
  <label class="field">Title <input name="title" placeholder="Defaults to the key's comment"></label>
  ${options}
  <div><button class="button primary">Add key</button></div>
`)
