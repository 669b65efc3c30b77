@import static dev.legate.server.web.page.Formats.formatCount
@import dev.legate.core.proto.Attention
@import dev.legate.core.proto.Review
@import dev.legate.server.search.ReviewHit
@import dev.legate.server.search.SearchResult
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import dev.legate.server.web.review.Mark
@import java.time.Instant
@param Page page
@param SearchResult result
@param String emptyText
@if(!result.omittedProjects().isEmpty())
  <p class="notice warning">Reviews may be missing: ${result.describeOmission()}.</p>
@endif
@if(result.incomplete())
  <p class="notice warning">Reviews may be missing: a node did not answer, or a review has more text than is searched.</p>
@endif
<ul class="item-list">
  @for(ReviewHit hit : result.hits())
    !{Review review = hit.review();}
    !{int commentCount = hit.activity().getGeneralCommentCount() + hit.activity().getInlineCommentCount();}
    <li>
      @template.review.stateIcon(Mark.of(review))
      <div class="grow">
        <a class="title-link" href="${Urls.toReview(hit.project(), review.getNumber())}">${review.getTitle()}</a>
        @for(String label : review.getLabelsList())
          <span class="badge accent">${label}</span>
        @endfor
        <div class="muted small">
          ${hit.project().getOwnerLogin()}/${hit.project().getName()} #${review.getNumber()} · ${review.getAuthor().getLogin()} ·
          revision ${review.getCurrentRevision().getNumber()} · updated @template.ui.time(Instant.ofEpochMilli(hit.activity().getUpdatedAtMillis()))
        </div>
      </div>
      @for(Attention attention : hit.attention())
        @if(attention.getUser().getId() == page.user().id())
          <span class="badge warning">${attention.getReason()}</span>
        @endif
      @endfor
      @template.review.votes(hit.votes())
      @if(commentCount > 0)
        <span class="muted small nowrap" title="${formatCount(commentCount, "comment")}">@template.ui.icon("comment") ${commentCount}</span>
      @endif
    </li>
  @else
    <li class="muted">${emptyText}</li>
  @endfor
</ul>
