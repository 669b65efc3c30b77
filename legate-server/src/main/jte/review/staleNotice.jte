@import dev.legate.core.review.Reviews
@import dev.legate.server.web.review.ReviewContext
@param ReviewContext context
@param long renderedVersion
<div id="stale-notice" class="transparent" role="status" data-live="${context.getUpdatesUrl()}">
  @if(context.review().getVersion() != renderedVersion)
    <p class="notice info">
      This review has changed. It is ${Reviews.formatState(context.review())}, at revision ${context.currentRevision()}.
      <a href="${context.url()}">Show its latest version</a>.
    </p>
  @endif
</div>
