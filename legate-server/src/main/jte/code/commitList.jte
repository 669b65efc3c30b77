@import static dev.legate.server.web.page.Formats.abbreviateId
@import dev.legate.server.browse.CommitInfo
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import java.util.List
@param Page page
@param List<CommitInfo> commits
<ul class="item-list">
  @for(CommitInfo commit : commits)
    <li>
      @template.ui.avatar(commit.author().name())
      <div class="grow">
        <a class="title-link" href="${Urls.toCommit(page.access().project(), commit.id())}">${commit.subject().isBlank() ? "(no message)" : commit.subject()}</a>
        <div class="muted small">${commit.author().name()} · @template.ui.time(commit.committer().time())</div>
      </div>
      <code class="muted">${abbreviateId(commit.id().name())}</code>
      <a class="button small" href="${page.projectUrl()}/tree/${commit.id().name()}">Browse</a>
    </li>
  @else
    <li class="muted">No commits.</li>
  @endfor
</ul>
