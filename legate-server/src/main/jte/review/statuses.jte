@import dev.legate.core.proto.CommitStatus
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import dev.legate.server.web.review.Mark
@import dev.legate.server.web.review.ReviewContext
@param Page page
@param ReviewContext context
@param String commitId
@param String qualifier
!{var statuses = context.listStatuses(commitId);}
@for(CommitStatus status : statuses.items())
  !{Mark result = Mark.of(status);}
  <li>
    <span class="toned ${result.tone()}">@template.ui.icon(result.icon())</span>
    <span class="grow"><strong>${status.getContext()}</strong> ${result.text()}${qualifier} <span class="muted">${status.getDescription().isEmpty() ? "" : "· " + status.getDescription()}</span></span>
    @template.review.stamp(page, context, status.getCreated())
    @if(Urls.isHttpUrl(status.getTargetUrl()))
      <a href="${status.getTargetUrl()}" rel="nofollow">Details</a>
    @endif
  </li>
@endfor
@if(statuses.hasNext())
  <li class="muted">The REST API lists the other statuses.</li>
@endif
