@import dev.legate.server.audit.AuditLog
@import dev.legate.server.web.page.Page
@param Page page
@param AuditLog.Page log
@template.layout.document(page = page, title = "Audit log", content = @`
  <div>
    <h1>Audit log</h1>
    <p class="muted">Accounts, credentials, projects and permissions. Pushes, merges and leases are in each project's own log, under its settings.</p>
  </div>
  @template.ui.unreachable(page, page.primary(), "Listing flagged entries")
  @template.admin.auditLog(page, log, page.primary())
`)
