@import static dev.legate.server.web.page.Formats.formatCount
@import static dev.legate.server.web.page.Formats.formatNumber
@import dev.legate.core.ProjectView
@import dev.legate.core.policy.NumberReserve
@import java.util.Map
@param ProjectView view
@param Map<String, Integer> leaseCounts
<div id="leases-${view.projectId()}" class="row">
  @for(var outbox : view.log().state().getOutboxesMap().entrySet())
    @if(outbox.getValue().getPendingRecords() > 0)
      <span class="badge warning">${formatCount(outbox.getValue().getPendingRecords(), "pending record")} for ${outbox.getKey()}</span>
    @endif
  @endfor
  @for(var count : leaseCounts.entrySet())
    <span class="site" title="Leases of branches and prefixes">${count.getKey()} ${formatNumber(count.getValue())}</span>
  @endfor
  @for(NumberReserve reserve : NumberReserve.listAll(view))
    <span class="muted small">@template.project.reserve(reserve)</span>
  @endfor
</div>
