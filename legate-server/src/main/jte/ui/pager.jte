@import dev.legate.server.web.page.Slice
@param Slice<?> slice
@if(slice.number() > 1 || slice.hasNext())
  <nav class="row" aria-label="Pages">
    <span class="muted grow">Page ${slice.number()}</span>
    @if(slice.number() > 1)
      <a class="button" rel="prev" href="${slice.getPageUrl(slice.number() - 1)}">Previous</a>
    @endif
    @if(slice.hasNext())
      <a class="button" rel="next" href="${slice.getPageUrl(slice.number() + 1)}">Next</a>
    @endif
  </nav>
@endif
