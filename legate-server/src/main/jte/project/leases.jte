@import static dev.legate.server.web.page.Formats.formatNumber
@import static dev.legate.server.web.page.Formats.formatSentence
@import dev.legate.core.ProjectView
@import dev.legate.core.policy.NumberReserve
@import dev.legate.core.proto.Lease
@import dev.legate.core.proto.LeasePin
@import dev.legate.server.site.LeaseJson
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import java.time.Instant
@import java.util.Optional
@param Page page
@param ProjectView view
@param Slice<Lease> leases
@template.project.layout(page = page, title = "Leases", content = @`
  <p class="muted">A name belongs to the site of its longest matching scope, and otherwise to ${page.primary()}. Leases follow the pushes. To move or pin one, use <code>legate lease</code>.</p>
  <ul class="card item-list">
    @for(Lease lease : leases.items())
      <li>
        <div class="grow">
          <code class="file-path">${lease.getScope()}</code>
          <div class="muted small">${formatSentence(LeaseJson.explainOwner(view, lease.getScope()))} · epoch ${lease.getEpoch()} · set @template.ui.time(Instant.ofEpochMilli(lease.getSinceMillis()))</div>
        </div>
        !{Optional<LeasePin> pin = view.leases().findPin(lease.getScope());}
        @if(pin.isPresent())
          <span class="badge info">pinned to ${pin.get().getSite()}</span>
        @endif
        <span class="site">${lease.getSite()}</span>
      </li>
    @endfor
  </ul>
  @template.ui.pager(leases)
  <h2>Review numbers</h2>
  @for(NumberReserve reserve : NumberReserve.listAll(view))
    <p>@template.project.reserve(reserve) and an overflow block of ${formatNumber(reserve.overflowCount())}.</p>
  @else
    <p class="muted">There is no replica to reserve numbers for.</p>
  @endfor
`)
