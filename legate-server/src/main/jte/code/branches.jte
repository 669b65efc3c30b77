@import static dev.legate.server.web.page.Formats.abbreviateId
@import static dev.legate.server.web.page.Formats.formatCount
@import static dev.legate.server.web.page.Formats.formatCurrent
@import dev.legate.core.proto.Project
@import dev.legate.core.proto.Review
@import dev.legate.server.auth.Permission
@import dev.legate.server.web.code.BranchPages.RefRow
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import dev.legate.server.web.page.Urls
@import java.time.Instant
@import java.util.Map
@param Page page
@param Slice<RefRow> refs
@param boolean tags
@param String defaultRevision
@param Map<String, String> noticesByBranch
!{Project project = page.access().project();}
@template.layout.project(page = page, title = tags ? "Tags" : "Branches", tab = "branches", content = @`
  <div class="row">
    <h1 class="grow">${tags ? "Tags" : "Branches"}</h1>
    <nav class="segmented" aria-label="Kind of ref">
      <a href="${Urls.addParameter(page.projectUrl() + "/branches", "q", page.getParameter("q"))}" aria-current="${formatCurrent(!tags)}">Branches</a>
      <a href="${Urls.addParameter(page.projectUrl() + "/tags", "q", page.getParameter("q"))}" aria-current="${formatCurrent(tags)}">Tags</a>
      <a href="${page.projectUrl()}/releases">Releases</a>
      <a href="${page.projectUrl()}/rules">Rules</a>
    </nav>
    <form><input type="search" name="q" value="${page.getParameter("q")}" aria-label="Filter by name" placeholder="Filter by name"></form>
  </div>
  @if(tags && page.access().has(Permission.WRITE) && project.getLifecycle() == Project.Lifecycle.ACTIVE)
    @template.ui.form(page = page, action = page.projectUrl() + "/tags", layout = "card card-body row bottom", content = @`
      <label class="field grow">New tag <input name="tag_name" required></label>
      <label class="field grow">Branch or commit <input name="revision" value="${defaultRevision}" required></label>
      <button class="button primary">Create tag</button>
    `)
  @endif
  @for(Map.Entry<String, String> notice : noticesByBranch.entrySet())
    <div class="notice warning">
      @template.ui.form(page = page, action = page.projectUrl() + "/branches/dismiss-alias", layout = "row", content = @`
        <input type="hidden" name="branch" value="${notice.getKey()}">
        <p class="grow">${notice.getValue()} Dismiss the alias once no clone of yours tracks <span class="ref">${notice.getKey()}</span>.</p>
        <button class="button small">Dismiss alias</button>
      `)
    </div>
  @endfor
  <ul class="card item-list">
    @for(RefRow ref : refs.items())
      !{boolean isDefault = !tags && ref.name().equals(project.getDefaultBranch());}
      <li>
        <span class="muted">@template.ui.icon(tags ? "tag" : "branch")</span>
        <div class="grow">
          <a class="title-link" href="${Urls.toPath(project, "tree", ref.revision(), "")}">${ref.name()}</a>
          @if(isDefault)
            <span class="badge info">default</span>
          @endif
          @if(ref.isProtected())
            <span class="badge neutral">@template.ui.icon("lock") protected</span>
          @endif
          @if(ref.isProvisional())
            <span class="badge warning" title="The branch gets its name when the link returns.">provisional</span>
          @endif
          <div class="muted small">
            <code>${abbreviateId(ref.commitId().orElse(ref.lastUpdate().getNewId()))}</code> ·
            @if(ref.commitTime().isPresent())
              committed @template.ui.time(ref.commitTime().get()) ·
            @endif
            updated by ${ref.lastUpdate().getUser()} @template.ui.time(Instant.ofEpochMilli(ref.lastUpdate().getTimeMillis()))
            @template.ui.finality(page, ref.isFinal(), ref.lastUpdate().getSequence())
          </div>
        </div>
        @if(!isDefault && ref.divergence().isPresent())
          <span class="muted small nowrap">${ref.divergence().get().aheadCount()} ahead, ${ref.divergence().get().behindCount()} behind</span>
        @endif
        @for(Review review : ref.reviews())
          <a class="badge success" href="${Urls.toReview(project, review.getNumber())}" title="${review.getTitle()}">@template.ui.icon("review") #${review.getNumber()}</a>
        @endfor
        @if(!tags && !isDefault && ref.reviews().isEmpty())
          <a class="button small" href="${Urls.toComparison(project, defaultRevision, ref.revision())}">Compare</a>
        @endif
        @if(!tags && !isDefault && !ref.isProtected() && page.access().has(Permission.WRITE) && project.getLifecycle() == Project.Lifecycle.ACTIVE)
          <details class="menu">
            <summary class="button small">Rename</summary>
            <div class="menu-panel form">
              @template.ui.form(page = page, action = page.projectUrl() + "/branches/rename", layout = "row", content = @`
                <input type="hidden" name="branch" value="${ref.name()}">
                <input class="grow" name="new_name" value="${ref.name()}" aria-label="New name of ${ref.name()}" required>
                <button class="button primary">Rename branch</button>
              `)
              <p class="muted small">
                Its open reviews (${ref.reviews().size()}) and those that target it (${ref.incomingNumbers().size()}) take the new name, and keep their votes.
                Webhooks report a deletion and a creation. Clones keep the old name, and a push from one creates it again. The new name can belong to another site, or be protected.
              </p>
            </div>
          </details>
          <details class="menu">
            <summary class="button small">Delete</summary>
            <div class="menu-panel form">
              @template.ui.form(page = page, action = page.projectUrl() + "/branches/delete", layout = "row", requiredSite = ref.owner(), content = @`
                <input type="hidden" name="branch" value="${ref.name()}">
                <input type="hidden" name="sha" value="${ref.lastUpdate().getNewId()}">
                <input type="hidden" name="shown_reviews" value="${ref.formatReviewNumbers()}">
                <p class="grow">Delete <span class="ref">${ref.name()}</span>${ref.reviews().isEmpty() ? "" : " and close its reviews"}?
                  @if(!ref.incomingNumbers().isEmpty())
                    It is the target of ${formatCount(ref.incomingNumbers().size(), "open review")}, such as <a href="${Urls.toReview(project, ref.incomingNumbers().getFirst())}">#${ref.incomingNumbers().getFirst()}</a>.
                    Unless this branch was merged, you must choose another target there.
                  @endif
                </p>
                <button class="button danger">Delete branch</button>
              `)
            </div>
          </details>
        @endif
        <span class="badge warning" title="Its owner is unreachable." data-if-unreachable="${ref.owner()}" hidden="${page.isReachable(ref.owner())}">read-only now</span>
        <span class="site" title="The site that owns this ref">${ref.owner()}</span>
      </li>
    @else
      <li class="muted">No ${tags ? "tags" : "branches"} found.</li>
    @endfor
  </ul>
  @template.ui.pager(refs)
`)
