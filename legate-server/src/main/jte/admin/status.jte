@import dev.legate.core.catalog.CatalogNames
@import dev.legate.core.catalog.CatalogView
@import dev.legate.federation.SiteStatus
@import dev.legate.server.web.admin.SitePages
@import dev.legate.server.web.page.Page
@import java.util.List
@import java.util.Map
@param Page page
@param SiteStatus status
@param List<SitePages.LinkView> links
@param CatalogView catalog
@if(!status.role().reason().isEmpty())
  <p class="notice warning">This site is ${status.role().state().name().toLowerCase(java.util.Locale.ROOT)}: ${status.role().reason()}.</p>
@endif
@for(String other : status.role().conflictingSites())
  <p class="notice danger">${other} was promoted too, so the two sites exchange nothing until one of them rejoins the other.</p>
@endfor
@if(status.getUnreplicatedAge().toMinutes() > 0)
  <p class="notice warning">The oldest write that only this site has is ${status.getUnreplicatedAge().toMinutes()} min old.</p>
@endif
@for(SitePages.LinkView link : links)
  @template.admin.link(page, link)
@endfor
<section class="card">
  <div class="card-header"><h2>Stopped streams</h2></div>
  <ul class="item-list">
    @for(SiteStatus.StoppedStream stream : status.stoppedStreams())
      <li>
        <span class="badge danger">stopped</span>
        <strong>${catalog.findProject(stream.projectId()).map(CatalogNames::formatFullName).orElse("project " + stream.projectId())}</strong>
        <span class="grow">${stream.reason()}</span>
      </li>
    @else
      <li class="muted">None.</li>
    @endfor
  </ul>
</section>
<section class="card">
  <div class="card-header"><h2>Stalled streams</h2></div>
  <ul class="item-list">
    @for(SiteStatus.Peer peer : status.peers())
      @for(Map.Entry<Long, String> stall : peer.stalls().entrySet())
        <li>
          <span class="badge danger">stalled</span>
          <strong>${catalog.findProject(stall.getKey()).map(CatalogNames::formatFullName).orElse("project " + stall.getKey())} → ${peer.link().site()}</strong>
          <span class="grow">${stall.getValue()}</span>
        </li>
      @endfor
    @endfor
    @if(status.peers().stream().allMatch(peer -> peer.stalls().isEmpty()))
      <li class="muted">None.</li>
    @endif
  </ul>
</section>
<section id="cut-refusals" class="card">
  <div class="card-header"><h2>Refused during cuts</h2><span class="muted small">Since each node of this site started.</span></div>
  <ul class="item-list">
    @for(Map.Entry<String, Long> refusal : status.cutRefusalsByKind().entrySet())
      <li><span class="grow">${refusal.getKey().replace('_', ' ')}</span> <strong>${refusal.getValue()}</strong></li>
    @else
      <li class="muted">Nothing.</li>
    @endfor
  </ul>
</section>
