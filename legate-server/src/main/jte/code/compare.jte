@import static dev.legate.server.web.page.Formats.formatCount
@import static dev.legate.server.web.page.Formats.formatNumber
@import dev.legate.core.proto.Review
@import dev.legate.server.auth.Permission
@import dev.legate.server.browse.Comparison
@import dev.legate.server.web.diff.DiffView
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@param Page page
@param String base
@param String head
@param Comparison comparison = null
@param DiffView diff = null
@param boolean reviewable = false
@param Review openReview = null
@template.layout.project(page = page, title = "Compare", tab = "reviews", width = "wide", content = @`
  <h1>Compare and open a review</h1>
  <form class="row bottom" action="${page.projectUrl()}/compare">
    <label class="field">Source <input name="head" value="${head}" list="branches" required placeholder="Branch, tag or commit"></label>
    <label class="field">Target <input name="base" value="${base}" list="branches" required></label>
    <button class="button">Compare</button>
    <datalist id="branches" data-options="${page.projectUrl()}/branch-options"></datalist>
  </form>
  @if(comparison == null)
    <p class="card empty">Choose the branch that has your changes.</p>
  @elseif(diff == null)
    <p class="card empty"><span class="ref">${head}</span> and <span class="ref">${base}</span> have no common history.</p>
  @elseif(comparison.aheadCount() == 0)
    <p class="card empty"><span class="ref">${base}</span> already has every commit of <span class="ref">${head}</span>.</p>
  @else
    @if(openReview != null)
      <p class="notice info">These changes are under review in <a href="${Urls.toReview(page.access().project(), openReview.getNumber())}">#${openReview.getNumber()} ${openReview.getTitle()}</a>.</p>
    @elseif(reviewable && page.access().has(Permission.WRITE))
      @template.review.create(page, base, head, comparison.commits().getLast())
    @endif
    <section class="card">
      <div class="card-header">
        <h2>${formatCount(comparison.aheadCount(), "commit")} ahead, ${formatNumber(comparison.behindCount())} behind</h2>
        @if(comparison.commits().size() < comparison.aheadCount())
          <span class="muted">The newest ${comparison.commits().size()} are listed.</span>
        @endif
      </div>
      @template.code.commitList(page, comparison.commits())
    </section>
    @template.diff.view(page = page, diff = diff)
  @endif
`)
