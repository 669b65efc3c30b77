@import dev.legate.server.browse.CommitInfo
@import dev.legate.server.web.page.Page
@param Page page
@param String target
@param String source
@param CommitInfo lastCommit
@template.ui.form(page = page, action = page.projectUrl() + "/pulls", layout = "card card-body stack", content = @`
  <input type="hidden" data-key name="source" value="${source}">
  <input type="hidden" data-key name="target" value="${target}">
  <div class="row">
    <label class="field grow">Title <input name="title" value="${lastCommit.subject()}" required></label>
    <label class="field">Reviewers <input name="add_reviewers" placeholder="Logins, comma-separated" size="28"></label>
  </div>
  @template.ui.editor(page = page, label = "Description", name = "description", value = lastCommit.body(), buttons = @`
    <label class="choice"><input type="checkbox" name="draft" value="true">Open as a draft</label>
    <button class="button primary">Open review</button>
  `)
`)
