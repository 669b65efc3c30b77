@import dev.legate.server.web.page.Page
@param Page page
@param boolean isFinal
@if(isFinal)
  <span class="muted small nowrap final" title="The primary, ${page.primary()}, has applied this.">✓ final</span>
@else
  <span class="badge warning pending" title="Saved at ${page.site()}. It becomes final when it reaches ${page.primary()}.">@template.ui.icon("clock") pending</span>
@endif
