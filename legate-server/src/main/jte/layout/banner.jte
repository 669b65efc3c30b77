@import dev.legate.federation.PeerState
@import dev.legate.server.web.page.Page
@param Page page
<div id="banners" role="status" data-live="/-/link">
  @for(PeerState peer : page.peers())
    @if(!peer.connected())
      <p class="banner warning">
        <strong>@template.ui.icon("warning") The link to ${peer.site()} went down @template.ui.time(peer.since()).</strong>
        @if(peer.site().equals(page.primary()))
          You can still push, open reviews, comment, vote, and change labels and reviewers. Your work is saved here and marked pending.
          Merges to protected branches and most settings need the link.
        @else
          Its latest work is not here yet. You can comment on, vote on and label the reviews that it owns, but not update or merge them.
          In the projects that it can write, all merges to protected branches, also of reviews at ${page.site()}, wait for the link, unless the project allows merges during a cut.
        @endif
      </p>
    @endif
  @endfor
  @if(!page.site().equals(page.primary()) && page.isReachable(page.primary()) && !page.formatUnreachableSites().isEmpty())
    <p class="banner warning">
      <strong>@template.ui.icon("warning") Not connected to ${page.formatUnreachableSites().replace(" ", ", ")}.</strong>
      Reviews and branches that are owned there cannot be updated or merged.
      In the projects that can be written there, all merges to protected branches wait for the link, unless the project allows merges during a cut.
    </p>
  @endif
</div>
