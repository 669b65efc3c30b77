@import dev.legate.server.site.RescueNotices
@import dev.legate.server.web.page.Page
@import java.time.Instant
@import java.util.List
@param Page page
@param List<RescueNotices.Entry> entries
<section class="card">
  <div class="card-header">
    <h2 class="grow">Rescued pushes</h2>
    @template.ui.form(page = page, action = "/-/rescue-notices/dismiss", requiredSite = page.primary(), content = @`
      <button class="button small">Dismiss</button>
    `)
  </div>
  <p class="card-body">These changes reached the primary too late. Fetch what you need and push it again.</p>
  <ul class="item-list">
    @for(RescueNotices.Entry entry : entries)
      <li>
        <div class="grow">
          @if(entry.isProjectDeleted())
            ${entry.getProjectName()}
          @else
            <a href="/${entry.getProjectName()}">${entry.getProjectName()}</a>
          @endif
          <span class="ref">${entry.describeSubject()}</span> ${entry.describeOutcome()}
          <div class="muted small">From ${entry.notice().getSite()} · @template.ui.time(Instant.ofEpochMilli(entry.notice().getRescuedAtMillis()))</div>
        </div>
      </li>
    @endfor
  </ul>
</section>
