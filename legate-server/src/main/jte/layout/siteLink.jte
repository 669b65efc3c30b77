@import static dev.legate.server.web.page.Formats.formatCount
@import dev.legate.federation.PeerState
@import dev.legate.server.web.page.Page
@param Page page
<div id="site-link" data-live="/-/link">
  !{boolean relayed = page.findRelayingSite().isPresent();}
  !{String site = page.findRelayingSite().orElse(page.site());}
  !{boolean connected = relayed || page.peers().stream().allMatch(PeerState::connected);}
  <div class="site-link ${connected ? "" : "disconnected"}" data-unreachable-sites="${page.formatUnreachableSites()}" title="You are at ${site}. The primary is ${page.primary()}.">
    <strong>${site}</strong>
    @if(!page.peers().isEmpty())
      <span class="wire" role="img" aria-label="${connected ? "connected" : "disconnected"}"></span>
      <span class="peer">${relayed ? page.site() : page.peers().size() == 1 ? page.peers().getFirst().site() : formatCount(page.peers().size(), "replica")}</span>
    @endif
  </div>
</div>
