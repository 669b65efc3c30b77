@import static dev.legate.server.web.page.Formats.formatBytes
@import static dev.legate.server.web.page.Formats.formatCount
@import static dev.legate.server.web.page.Formats.formatDuration
@import static dev.legate.server.web.page.Formats.formatNumber
@import dev.legate.federation.PeerState
@import dev.legate.federation.SiteStatus
@import dev.legate.server.web.admin.SitePages
@import dev.legate.server.web.page.Formats
@import dev.legate.server.web.page.Page
@import java.time.Duration
@param Page page
@param SitePages.LinkView view
!{SiteStatus.Peer peer = view.peer();}
!{PeerState link = peer.link();}
<section id="link-${link.site()}" class="card">
  <div class="card-header">
    <h2>${page.site()} → ${link.site()}</h2>
    <span class="badge ${link.connected() ? "success" : "warning"}">${link.connected() ? "connected" : "disconnected"}</span>
    @if(peer.tunnelSite().isPresent())
      <span class="badge warning">only through ${peer.tunnelSite().orElseThrow()}</span>
    @endif
    <span class="muted small">changed @template.ui.time(link.since())</span>
  </div>
  <div class="card-body tiles">
    @template.admin.plot("Backlog", formatCount(peer.pendingRecords(), "record"), formatNumber(view.backlog().peak()), view.backlog())
    @template.admin.plot("Lag", formatDuration(peer.lag()), formatDuration(Duration.ofMillis(view.lag().peak())), view.lag())
    <dl class="definitions">
      <dt class="muted">Round trip</dt><dd>${link.connected() ? formatDuration(link.roundTripTime()) : "unknown"}</dd>
      <dt class="muted">Pending</dt><dd>${formatBytes(peer.pendingBytes())} in ${formatCount(peer.pendingProjects(), "project")}</dd>
      <dt class="muted">Delivering</dt><dd>${formatCount(Math.round(peer.recordsPerSecond()), "record")}/s, ${formatBytes(Math.round(peer.bytesPerSecond()))}/s</dd>
      <dt class="muted">Time to drain</dt><dd>${peer.estimateTimeRemaining().map(Formats::formatDuration).orElse("unknown")}</dd>
    </dl>
  </div>
</section>
