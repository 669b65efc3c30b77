@import dev.legate.server.browse.CommitInfo
@import dev.legate.server.web.code.Location
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@param Page page
@param Location location
@param Slice<CommitInfo> commits
@template.layout.project(page = page, title = "History", tab = "code", content = @`
  @template.code.pathBar(page = page, location = location, view = "commits")
  <div class="card">@template.code.commitList(page, commits.items())</div>
  @template.ui.pager(commits)
`)
