@import static dev.legate.server.web.page.Formats.formatCount
@import dev.legate.federation.PeerState
@import dev.legate.server.web.page.Page
@param Page page
<div id="site-link" data-live="/-/link">
  !{boolean connected = page.peers().stream().allMatch(PeerState::connected);}
  <div class="site-link ${connected ? "" : "disconnected"}" data-unreachable-sites="${page.formatUnreachableSites()}" title="You are at ${page.site()}. The primary is ${page.primary()}.">
    <strong>${page.site()}</strong>
    @if(!page.peers().isEmpty())
      <span class="wire" role="img" aria-label="${connected ? "connected" : "disconnected"}"></span>
      <span class="peer">${page.peers().size() == 1 ? page.peers().getFirst().site() : formatCount(page.peers().size(), "replica")}</span>
    @endif
  </div>
</div>
