@import dev.legate.core.proto.Attention
@import dev.legate.core.proto.Review
@import dev.legate.core.proto.ReviewUser
@import dev.legate.core.review.Reviews
@import dev.legate.server.auth.Permission
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import dev.legate.server.web.review.ConversationView
@import dev.legate.server.web.review.ReviewContext
@import java.util.List
@param Page page
@param ReviewContext context
@param ConversationView conversation
!{Review review = context.review();}
!{String editUrl = context.url() + "/edit";}
!{boolean editable = context.mayEdit() && Reviews.isOpen(review);}
<datalist id="users" data-options="${page.projectUrl()}/user-options"></datalist>
<div id="sidebar" class="sidebar stack" data-follows-review>
  @if(!conversation.stack().isEmpty())
    <section id="stack" class="stack tight">
      @template.review.stack(context, conversation.stack())
    </section>
  @endif
  <section id="reviewers" class="stack tight">
    <h2 class="caption">Reviewers</h2>
    @for(ReviewUser reviewer : conversation.listReviewers(review))
      @template.review.reviewer(page, editUrl, reviewer, conversation.findVote(reviewer).orElse(null), editable)
    @else
      <p class="muted">None yet.</p>
    @endfor
    @if(editable)
      @template.ui.form(page = page, action = editUrl, layout = "row", content = @`
        <input class="grow" name="add_reviewers" aria-label="Add reviewers" placeholder="Add reviewers" list="users" autocomplete="off" required>
        <button class="button">Add</button>
      `)
    @endif
  </section>
  @template.review.imported(context)
  @if(Reviews.isOpen(review) || !context.reviews().listAttention(context.number()).isEmpty())
    <section id="attention" class="stack tight">
      <h2 class="caption">Waiting for</h2>
      @for(Attention attention : context.reviews().listAttention(context.number()))
        !{String login = attention.getUser().getLogin();}
        @template.ui.form(page = page, id = "attention-" + attention.getUser().getId(), action = context.url() + "/attention", layout = "row", content = @`
          @template.ui.avatar(login)
          <span class="grow"><strong>${login}</strong> <span class="muted small">· ${attention.getReason()}</span></span>
          @if(editable || context.isCurrentUser(attention.getUser()))
            <button class="link-button" name="login" value="${login}" aria-label="Stop waiting for ${login}" title="Stop waiting for ${login}">@template.ui.icon("cross")</button>
          @endif
        `)
      @else
        <p class="muted">Nobody.</p>
      @endfor
      @if(editable && Reviews.isOpen(review))
        @template.ui.form(page = page, action = context.url() + "/attention", layout = "row", content = @`
          <input class="grow" name="login" aria-label="Wait for a user" placeholder="Wait for a user" list="users" autocomplete="off" required>
          <button class="button" name="required" value="true">Add</button>
        `)
      @endif
    </section>
  @endif
  <section id="labels" class="stack tight">
    <h2 class="caption">Labels</h2>
    @template.ui.form(page = page, action = editUrl, layout = "row", content = @`
      @for(String label : review.getLabelsList())
        <span class="badge accent">
          ${label}
          @if(context.mayEdit())
            <button class="link-button" name="remove_label" value="${label}" aria-label="Remove the label ${label}">@template.ui.icon("cross")</button>
          @endif
        </span>
      @else
        <span class="muted">None yet.</span>
      @endfor
    `)
    @if(context.mayEdit())
      @template.ui.form(page = page, action = editUrl, layout = "row", content = @`
        <input class="grow" name="add_labels" aria-label="Add labels" placeholder="Add labels" required>
        <button class="button">Add</button>
      `)
    @endif
    @if(!review.getTopic().isEmpty())
      <p class="muted">Topic <span class="ref">${review.getTopic()}</span></p>
    @endif
  </section>
  <section class="stack tight">
    <h2 class="caption">Check out</h2>
    @for(String url : List.of(page.cloneUrl(), page.sshUrl() + page.projectUrl() + ".git"))
      @template.ui.copyField("git fetch " + url + " pull/" + review.getNumber() + "/head && git checkout FETCH_HEAD")
    @endfor
  </section>
  @if(page.access().has(Permission.WRITE) && review.getState() == Review.State.MERGED)
    <section class="stack tight">
      <h2 class="caption">New review from this one</h2>
      @template.ui.form(page = page, action = context.url() + "/cherry-pick", layout = "row", reload = true, content = @`
        <input class="grow" name="base" aria-label="Branch for the cherry-pick" placeholder="Branch" required>
        <button class="button">Cherry-pick</button>
      `)
      @template.ui.form(page = page, action = context.url() + "/revert", reload = true, content = @`<button class="button">Revert</button>`)
    </section>
  @endif
  @if(context.mayEdit() && review.getState() != Review.State.MERGED)
    <section id="state-actions" class="stack tight">
      @template.ui.unreachable(page, context.owner(), "Changing the state of this review")
      @template.ui.form(page = page, action = editUrl, layout = "row", requiredSite = context.owner(), content = @`
        @if(Reviews.isOpen(review))
          <button class="button" name="draft" value="${String.valueOf(!review.getDraft())}">${review.getDraft() ? "Mark as ready" : "Mark as draft"}</button>
          <button class="button danger" name="closed" value="true">Close review</button>
        @else
          <button class="button" name="closed" value="false">Reopen review</button>
        @endif
      `)
    </section>
  @endif
</div>
