@import dev.legate.server.browse.TreeSearch
@import dev.legate.server.web.code.Location
@param Location location
@param TreeSearch.Result<String> result
@for(String path : result.matches())
  <li><a class="menu-item" href="${location.getUrl("blob", path)}" title="${path}">${path}</a></li>
@else
  <li class="muted">No files found.</li>
@endfor
@if(!result.complete())
  <li class="muted">The search timed out, so files may be missing.</li>
@endif
