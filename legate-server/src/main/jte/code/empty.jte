@import dev.legate.server.web.page.Page
@param Page page
!{String branch = page.access().project().getDefaultBranch();}
@template.layout.project(page = page, title = "Code", tab = "code", width = "narrow", content = @`
  <h1>Push the first commit</h1>
  <p>The branch <span class="ref">${branch}</span> does not exist yet. An administrator of this project can push it, with an <a href="/settings/tokens">access token</a> as the password:</p>
  @template.ui.copyField("git remote add origin " + page.cloneUrl())
  @template.ui.copyField("git push -u origin HEAD:" + branch)
  @template.ui.unreachable(page, page.primary(), "Pushing a protected branch")
`)
