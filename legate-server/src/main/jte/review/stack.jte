@import static dev.legate.server.web.page.Formats.formatCurrent
@import dev.legate.core.proto.Review
@import dev.legate.server.web.page.Urls
@import dev.legate.server.web.review.Mark
@import dev.legate.server.web.review.ReviewContext
@import dev.legate.server.web.review.StackMember
@import java.util.List
@param ReviewContext context
@param List<StackMember> stack
@param String tabPath = ""
<h2 class="caption">Stack, merged from the bottom</h2>
<ol class="plain-list review-stack">
  @for(StackMember entry : stack.reversed())
    !{Review member = entry.review();}
    <li aria-current="${formatCurrent(member.getNumber() == context.number())}">
      @template.review.stateIcon(Mark.of(member))
      <a href="${Urls.toReview(context.access().project(), member.getNumber())}${tabPath}">#${member.getNumber()} ${member.getTitle()}</a>
      @template.review.votes(entry.votes())
    </li>
  @endfor
</ol>
