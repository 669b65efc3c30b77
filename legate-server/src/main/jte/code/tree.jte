@import static dev.legate.server.web.page.Formats.abbreviateId
@import dev.legate.server.browse.CommitInfo
@import dev.legate.server.browse.TreeEntry
@import dev.legate.server.web.code.Location
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import dev.legate.server.web.page.Urls
@import gg.jte.Content
@param Page page
@param Location location
@param Slice<TreeEntry> entries
@param Content readme = null
!{CommitInfo commit = location.commit();}
@template.layout.project(page = page, title = location.path().isEmpty() ? "Code" : location.path(), tab = "code", content = @`
  @if(location.path().isEmpty() && !location.project().getDescription().isEmpty())
    <p class="muted">${location.project().getDescription()}</p>
  @endif
  @template.code.pathBar(page = page, location = location, view = "tree", actions = @`
    <details class="menu">
      <summary class="button primary">Clone @template.ui.icon("chevron")</summary>
      <div class="menu-panel form stack tight">
        <p>Clone from ${page.site()}, with an <a href="/settings/tokens">access token</a> as the password:</p>
        @template.ui.copyField("git clone " + page.cloneUrl())
        <p>Or with an <a href="/settings/keys">SSH key</a>:</p>
        @template.ui.copyField("git clone " + page.sshUrl() + page.projectUrl() + ".git")
        <p>Push a branch and open its review:</p>
        @template.ui.copyField("git push -o review.create origin HEAD")
      </div>
    </details>
  `)
  <div class="card">
    <div class="card-header">
      @template.ui.avatar(commit.author().name())
      <strong>${commit.author().name()}</strong>
      <a class="grow muted" href="${Urls.toCommit(location.project(), commit.id())}">${commit.subject()}</a>
      <code class="muted">${abbreviateId(commit.id().name())}</code>
      <span class="muted small">@template.ui.time(commit.committer().time())</span>
    </div>
    <ul class="item-list compact">
      @for(TreeEntry entry : entries.items())
        <li>
          <span class="toned ${entry.isBlob() ? "neutral" : "accent"}">@template.ui.icon(entry.isBlob() ? "file" : "directory")</span>
          @if(entry.kind() == TreeEntry.Kind.SUBMODULE)
            <span class="grow">${entry.name()}</span>
            <span class="badge neutral">submodule at ${abbreviateId(entry.id().name())}</span>
          @else
            <a class="title-link grow" href="${location.getUrl(entry.isBlob() ? "blob" : "tree", entry.path())}">${entry.name()}</a>
          @endif
        </li>
      @endfor
    </ul>
  </div>
  @template.ui.pager(entries)
  @if(readme != null)
    <article class="card markdown document" aria-label="README">${readme}</article>
  @endif
`)
