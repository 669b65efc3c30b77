@import dev.legate.server.web.diff.DiffView
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.review.ReviewContext
@import dev.legate.server.web.review.RevisionSelection
@import dev.legate.server.web.review.StackMember
@import java.util.List
@param Page page
@param ReviewContext context
@param RevisionSelection selection
@param DiffView diff
@param List<StackMember> stack
@template.review.layout(page = page, context = context, tab = "files", actions = @`
  @if(!stack.isEmpty())
    <details class="menu">
      <summary class="button">Stack of ${stack.size()} @template.ui.icon("chevron")</summary>
      <div class="menu-panel form stack tight">@template.review.stack(context, stack, "/files")</div>
    </details>
  @endif
`, content = @`
  @if(selection.to() < context.currentRevision())
    <p class="notice warning">This is not the latest revision. <a href="${context.getFilesUrl(selection.to(), context.currentRevision())}">See what changed since</a>.</p>
  @endif
  <div id="unsent-comments" class="transparent" data-thread-versions-url="${context.url()}/thread-versions?to=${selection.to()}"></div>
  @template.diff.view(page = page, diff = diff, actions = @`@template.review.publish(page, context, selection.to())`, selector = @`
    <form class="row" action="${context.url()}/files" autocomplete="off" data-submit-on-change>
      <select name="from" aria-label="Old side">
        @for(int number = 0; number <= context.currentRevision(); number++)
          <option value="${number}" selected="${number == selection.from()}">${number == 0 ? "Base" : "Revision " + number}</option>
        @endfor
      </select>
      <span aria-hidden="true">→</span>
      <select name="to" aria-label="New side">
        @for(int number = 1; number <= context.currentRevision(); number++)
          <option value="${number}" selected="${number == selection.to()}">Revision ${number}</option>
        @endfor
      </select>
      <noscript><button class="button">Compare</button></noscript>
    </form>
    @if(!selection.startsAtBase())
      <span class="badge info">changes from rebases are hidden</span>
    @endif
  `)
  <template id="new-comment">
    <form method="post" action="${context.url()}/threads" class="new-comment card card-body stack tight">
      <input type="hidden" data-key name="from" value="${selection.from()}">
      <input type="hidden" data-key name="to" value="${selection.to()}">
      <input type="hidden" data-key name="path">
      <input type="hidden" data-key name="side">
      <input type="hidden" data-key name="start_line">
      <input type="hidden" data-key name="line">
      <p class="muted small">New comment on <span data-range></span></p>
      @template.ui.editor(page = page, label = "Write a comment", tools = @`<button type="button" class="link-button" data-suggest hidden>Suggest a change</button>`, buttons = @`
        <button type="button" class="button" data-cancel-comment>Cancel</button>
        <button class="button">Comment now</button>
        <button class="button primary" name="draft">Save draft</button>
      `)
    </form>
  </template>
`)
