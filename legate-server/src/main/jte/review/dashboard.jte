@import dev.legate.server.search.Dashboard
@import dev.legate.server.site.RescueNotices
@import dev.legate.server.web.page.Page
@import java.util.List
@param Page page
@param Dashboard dashboard
@param List<RescueNotices.Entry> rescueNotices
@template.layout.document(page = page, title = "Dashboard", content = @`
  <h1>Dashboard</h1>
  @if(!rescueNotices.isEmpty())
    @template.review.rescueNotices(page, rescueNotices)
  @endif
  @template.review.section(page, "Your turn", "attention:@me", dashboard.yourTurn(), "Nothing is waiting for you.")
  @template.review.section(page, "Your reviews", "is:open author:@me", dashboard.outgoing(), "You have no open reviews.")
  @template.review.section(page, "Reviewing", "is:open -is:draft reviewer:@me", dashboard.incoming(), "You are not a reviewer of any open review.")
  @template.review.section(page, "Recently closed", "is:closed author:@me", dashboard.recentlyClosed(), "None yet.")
`)
