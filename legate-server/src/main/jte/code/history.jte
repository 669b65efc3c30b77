@import dev.legate.server.browse.CommitInfo
@import dev.legate.server.web.code.Location
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import java.util.Optional
@param Page page
@param Location location
@param Slice<CommitInfo> commits
@param Optional<Location> formerLocation
@template.layout.project(page = page, title = "History", tab = "code", content = @`
  @template.code.pathBar(page = page, location = location, view = "commits")
  <div class="card">@template.code.commitList(page, commits.items())</div>
  @if(formerLocation.isPresent())
    <p>The file was renamed in that commit. <a href="${formerLocation.get().getUrl("commits")}">Earlier history, as ${formerLocation.get().path()}</a></p>
  @endif
  @template.ui.pager(commits)
`)
