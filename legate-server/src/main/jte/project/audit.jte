@import dev.legate.server.audit.AuditLog
@import dev.legate.server.web.page.Page
@param Page page
@param AuditLog.Page log
@template.project.layout(page = page, title = "Audit log", content = @`@template.admin.auditLog(page, log)`)
