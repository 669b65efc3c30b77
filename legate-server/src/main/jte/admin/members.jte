@import static dev.legate.server.web.page.Formats.formatConstant
@import dev.legate.core.proto.SubscriptionRule
@import dev.legate.federation.SiteSummary
@import dev.legate.federation.proto.SiteReport
@import java.util.List
@param List<SiteSummary> sites
<section id="members" class="card">
  <div class="card-header"><h2>Roles</h2></div>
  <ul class="item-list">
    @for(SiteSummary site : sites)
      <li>
        <strong>${site.name()}</strong>
        <span class="badge">${site.role()}</span>
        @if(site.report().isEmpty())
          <span class="grow muted">unreachable</span>
        @else
          !{SiteReport report = site.report().get();}
          <span class="grow">
            ${SiteSummary.formatState(report.getState())}@if(report.getState() != SiteReport.State.SERVING && report.getProgress().getTotalProjects() > 0), ${report.getProgress().getCompletedProjects()} of ${report.getProgress().getTotalProjects()} projects@endif
          </span>
          @if(report.hasPendingBytes())
            <span class="muted small">${report.getPendingRecords()} records to send here</span>
          @endif
        @endif
        @if(site.hasPartialSubscription())
          <details class="subscription small">
            <summary>subscription</summary>
            <ul>
              @for(SubscriptionRule rule : site.rules())
                <li><code>${rule.getPattern()}</code> ${formatConstant(rule.getMode())}</li>
              @endfor
            </ul>
          </details>
        @endif
        @if(site.countPendingProjects().orElse(0L) > 0)
          <span class="muted small">${site.countPendingProjects().orElse(0L)} projects to join or leave</span>
        @endif
        <span class="muted small">incarnation ${site.incarnation()}</span>
      </li>
    @endfor
  </ul>
</section>
