@import dev.legate.server.web.page.Page
@param Page page
@param boolean isFinal
@param Long sequence = null
@if(!isFinal)
  <span class="badge warning pending" data-sequence="${sequence}" title="Saved at ${page.site()}. It becomes final when it reaches ${page.primary()}.">@template.ui.icon("clock") pending</span>
@endif
<span class="muted small nowrap" hidden="${!isFinal}" title="The primary, ${page.primary()}, has applied this.">✓ final</span>
