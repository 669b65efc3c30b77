@import dev.legate.server.web.page.Page
@param Page page
@template.layout.document(page = page, title = "Sign in", width = "narrow", content = @`
  <h1>Sign in with a one-time link</h1>
  @template.ui.form(page = page, action = "/login/link", layout = "card card-body stack", content = @`
    <p>Continue only if you requested this link yourself. It works once, at ${page.site()}.</p>
    <input type="hidden" name="code" value="${page.getParameter("code")}">
    <button class="button primary">Sign in</button>
  `)
`)
