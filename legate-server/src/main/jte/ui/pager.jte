@import dev.legate.server.web.page.Slice
@param Slice<?> slice
@param String noun = null
@if(slice.number() > 1 || slice.hasNext())
  <nav class="row" aria-label="${noun == null ? "Pages" : "Pages of " + noun}">
    <span class="muted grow">Page ${slice.number()}</span>
    @if(slice.number() > 1)
      <a class="button" rel="prev" href="${slice.getPageUrl(slice.number() - 1)}">${noun == null ? "Previous" : "Newer " + noun}</a>
    @endif
    @if(slice.hasNext())
      <a class="button" rel="next" href="${slice.getPageUrl(slice.number() + 1)}">${noun == null ? "Next" : "Older " + noun}</a>
    @endif
  </nav>
@endif
