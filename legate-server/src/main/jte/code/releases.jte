@import dev.legate.core.ProjectView
@import dev.legate.core.proto.Project
@import dev.legate.core.proto.Release
@import dev.legate.core.proto.ReleaseAsset
@import dev.legate.core.release.ReleaseAssets
@import dev.legate.server.auth.Permission
@import dev.legate.server.web.markdown.Markdown
@import dev.legate.server.web.page.Formats
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import dev.legate.server.web.page.Urls
@import java.time.Instant
@import java.util.List
@param Page page
@param Slice<Release> releases
@param ReleaseAssets assets
@param ProjectView project
@template.layout.project(page = page, title = "Releases", tab = "branches", content = @`
  <div class="stack">
    <h1>Releases</h1>
    @if(page.access().has(Permission.WRITE) && page.access().project().getLifecycle() == Project.Lifecycle.ACTIVE)
      <details class="card card-body">
        <summary>New release</summary>
        @template.ui.form(page = page, action = page.projectUrl() + "/releases", layout = "stack", content = @`
          <div class="row">
            <label class="field grow">Tag <input name="tag_name" required></label>
            <label class="field grow">Branch or commit, if the tag is new <input name="revision" value="${page.access().project().getDefaultBranch()}" required></label>
          </div>
          <label class="field">Title <input name="title"></label>
          <label class="field">Notes, in Markdown <textarea name="body" rows="6"></textarea></label>
          <label class="choice"><input type="checkbox" name="prerelease"> Prerelease</label>
          <div class="row"><button class="button primary">Publish release</button> <span class="muted small">Attach files with <code>gh release upload</code>.</span></div>
        `)
      </details>
    @endif
    @for(Release release : releases.items())
      !{String tag = Urls.encodePath(release.getTagName());}
      <section class="card card-body stack">
        <h2><a href="${page.projectUrl()}/releases/tag/${tag}">${release.getName().isBlank() ? release.getTagName() : release.getName()}</a></h2>
        <div class="muted small">
          ${release.getDraft() ? "Draft" : release.getPrerelease() ? "Prerelease" : "Release"} of <code>${release.getTagName()}</code>
          by ${release.getAuthor().getLogin()} · @template.ui.time(Instant.ofEpochMilli(release.getCreated().getTimeMillis()))
          @template.ui.lastWrite(page, project, release.getCreated(), release.getUpdated())
        </div>
        <div class="markdown">${Markdown.renderComment(release.getBody(), page.projectUrl(), List.of())}</div>
        @for(ReleaseAsset asset : assets.streamAssets(release.getId()).toList())
          <div>
            <a href="${page.projectUrl()}/releases/download/${tag}/${Urls.encodePath(assets.getUniqueName(asset))}?id=${asset.getId()}" download>${asset.getLabel().isBlank() ? assets.getUniqueName(asset) : asset.getLabel()}</a>
            <span class="muted small">${Formats.formatBytes(asset.getSize())}</span>
            @template.ui.lastWrite(page, project, asset.getCreated(), asset.getUpdated())
          </div>
        @endfor
      </section>
    @else
      <p class="muted">This project has no releases.</p>
    @endfor
    @template.ui.pager(releases)
  </div>
`)
