@import dev.legate.core.proto.SshKey
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@param Page page
@param Slice<SshKey> keys
@template.account.layout(page = page, title = "SSH keys", content = @`
  @template.ui.sshKeys(page = page, keys = keys, url = "/settings/keys", confirmation = "Remove this key? Sessions, tokens and keys that were created with it end too.")
`)
