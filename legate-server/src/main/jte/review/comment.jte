@import dev.legate.core.proto.Comment
@import dev.legate.core.proto.Verdict
@import dev.legate.core.review.Reviews
@import dev.legate.server.auth.Permission
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.Mark
@import dev.legate.server.web.review.ReviewContext
@import dev.legate.server.web.review.ThreadView
@param Page page
@param ReviewContext context
@param Comment header
@param ThreadView thread
!{Comment comment = context.reviews().loadBody(header);}
!{String url = context.url() + "/comments/" + comment.getId();}
!{boolean own = context.isCurrentUser(comment.getAuthor());}
!{String owner = comment.getOwnerSite();}
<article id="comment-${comment.getId()}" class="comment" data-editable>
  <header class="row">
    @template.ui.avatar(comment.getAuthor().getLogin())
    <strong>${comment.getAuthor().getLogin()}</strong>
    @if(comment.getKind() == Comment.Kind.SUMMARY)
      !{Mark verdict = Mark.of(comment.getVerdict());}
      !{boolean ended = comment.getVerdict() == Verdict.APPROVE && !Reviews.listVoteIds(context.review()).contains(comment.getId());}
      <span class="badge ${ended ? "neutral" : verdict.tone()}">@template.ui.icon(verdict.icon()) ${verdict.text()} revision ${comment.getRevision()}${ended ? " (does not count)" : ""}</span>
    @endif
    @if(!comment.getImportKey().isEmpty())
      <span class="badge neutral" title="An import copied this from another host. An imported approval does not count.">imported</span>
    @endif
    @if(comment.hasEdited())
      <span class="muted small">edited</span>
    @endif
    @template.review.stamp(page, context, comment.hasEdited() ? comment.getEdited() : comment.getCreated())
    @if(!comment.getBody().isEmpty() && (own || page.access().has(Permission.ADMIN)))
      <div class="row push-right" data-edit-part>
        <span class="muted small" data-if-unreachable="${owner}" hidden="${page.isReachable(owner)}">Changes need ${owner}</span>
        @template.ui.form(page = page, action = url + "/delete", layout = "row", requiredSite = owner, content = @`
          @if(own)
            <button type="button" class="link-button" data-toggle-edit>Edit</button>
          @endif
          <button class="link-button" data-confirm="Delete this comment?">Delete</button>
        `)
      </div>
    @endif
  </header>
  @template.review.commentBody(page, comment.getBody(), thread, own ? url : null)
  @if(thread != null && thread.hasSuggestion(comment.getBody()) && !thread.location().outdated() && Reviews.isOpen(context.review()) && page.access().has(Permission.WRITE))
    @template.ui.form(page = page, action = url + "/apply", layout = "row", reload = true, requiredSite = context.owner(), content = @`
      <input type="hidden" name="expected_body" value="${comment.getBody()}">
      <input type="hidden" name="seen_comment_count" value="${context.reviews().countThreadComments(context.number(), comment.getId())}">
      <button class="button small">@template.ui.icon("commit") Apply suggestion</button>
      @template.ui.unreachable(page, context.owner(), "Applying it")
    `)
  @endif
</article>
