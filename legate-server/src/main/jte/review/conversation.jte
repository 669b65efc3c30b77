@import dev.legate.core.proto.Review
@import dev.legate.core.review.Reviews
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import dev.legate.server.web.review.ConversationView
@import dev.legate.server.web.review.EventView
@import dev.legate.server.web.review.ReviewContext
@import dev.legate.server.web.review.ThreadView
@import dev.legate.server.web.review.TimelineItem
@param Page page
@param ReviewContext context
@param ConversationView conversation
!{Review review = context.review();}
!{int lastReviewed = conversation.lastReviewedRevision();}
@template.review.layout(page = page, context = context, tab = "conversation", actions = @`@template.review.publish(page, context, context.currentRevision())`, content = @`
  <div class="columns">
    <div class="stack">
      @if(lastReviewed > 0 && lastReviewed < context.currentRevision() && !context.isCurrentUser(review.getAuthor()))
        <p class="notice info">You last reviewed revision ${lastReviewed}. <a href="${context.getFilesUrl(lastReviewed, context.currentRevision())}">See what changed since</a>.</p>
      @endif
      @for(Review duplicate : context.reviews().listDuplicates(review))
        <p class="notice warning">The same change was also uploaded as <a href="${Urls.toReview(page.access().project(), duplicate.getNumber())}">#${duplicate.getNumber()}</a>, which is ${Reviews.formatState(duplicate)}.</p>
      @endfor
      @template.review.description(page, context)
      <div id="timeline-pager" class="transparent" data-follows-review>@template.ui.pager(conversation.timeline(), "activity")</div>
      <div id="timeline" class="timeline stack" data-review-url="${context.url()}" data-follows-review>
        @for(TimelineItem item : conversation.timeline().items())
          @if(item instanceof EventView event)
            @template.review.event(page, context, event)
          @elseif(item instanceof TimelineItem.Message message)
            <div id="${item.regionId()}" data-region>
              <div class="card">@template.review.comment(page, context, message.comment(), null)</div>
            </div>
          @elseif(item instanceof ThreadView thread)
            <div id="${item.regionId()}" data-region>@template.review.thread(page, context, thread, thread.listPreview(), true)</div>
          @endif
        @endfor
      </div>
      @template.review.mergeBox(page, context, conversation.merge())
      @template.ui.form(page = page, action = context.url() + "/comments", layout = "card card-body", content = @`
        <input type="hidden" name="revision" value="${context.currentRevision()}">
        @template.ui.editor(page = page, label = "Add a comment", buttons = @`<button class="button primary">Comment</button>`)
      `)
    </div>
    @template.review.sidebar(page, context, conversation)
  </div>
`)
