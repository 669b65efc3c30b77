@import dev.legate.federation.PeerState
@import dev.legate.server.web.page.Page
@param Page page
<div id="banners" role="status" data-live="/-/link">
  @for(PeerState peer : page.peers())
    @if(!peer.connected())
      <p class="banner warning">
        <strong>@template.ui.icon("warning") The link to ${peer.site()} went down @template.ui.time(peer.since()).</strong>
        @if(peer.site().equals(page.primary()))
          You can still push, open reviews, comment, and vote on reviews that ${page.site()} owns. Your work is saved here and marked pending.
          Merges to protected branches and most settings need the link.
        @else
          Its latest work is not here yet. You can comment on the reviews that it owns, but not update, vote on or merge them.
        @endif
      </p>
    @endif
  @endfor
</div>
