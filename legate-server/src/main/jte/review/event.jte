@import dev.legate.core.proto.ReviewEvent
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.EventView
@import dev.legate.server.web.review.ReviewContext
@param Page page
@param ReviewContext context
@param EventView view
!{ReviewEvent event = view.event();}
<div class="event">
  <span class="event-icon ${view.mark().tone()}">@template.ui.icon(view.mark().icon())</span>
  <p class="grow">
    <strong>${view.getActorName()}</strong> ${view.mark().text()}
    @if(event.getKind() == ReviewEvent.Kind.MERGED)
      <a href="${page.projectUrl()}/commit/${event.getDetail()}">${view.subject()}</a>
    @elseif(event.getKind() == ReviewEvent.Kind.REVISION_ADDED)
      · <a href="${context.getFilesUrl(event.getRevision() - 1, event.getRevision())}">compare with revision ${event.getRevision() - 1}</a>
    @else
      <strong>${view.subject()}</strong>
    @endif
    · @template.review.stamp(page, context, event.getStamp())
    @if(!event.getDismissalMessage().isEmpty())
      <q class="event-message preformatted">${event.getDismissalMessage()}</q>
    @endif
  </p>
</div>
