@import dev.legate.core.proto.SshKey
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@param Page page
@param Slice<SshKey> keys
@template.project.layout(page = page, title = "Deploy keys", content = @`
  <p class="muted">A deploy key lets a machine use this project, and no other, over SSH. It works until it is removed here.</p>
  @template.ui.unreachable(page, page.primary(), "Changing deploy keys")
  @template.ui.sshKeys(page = page, keys = keys, url = page.projectUrl() + "/settings/keys", confirmation = "Remove this key?", options = @`
    <label class="check"><input type="checkbox" name="allow_push"> Allow pushes</label>
  `)
`)
