@import dev.legate.server.browse.TreeSearch
@import dev.legate.server.web.code.Location
@param Location location
@param TreeSearch.Result<String> result
@for(String path : result.matches().stream().limit(TreeSearch.MAX_PATH_COUNT).toList())
  <li><a class="menu-item" href="${location.getUrl("blob", path)}" title="${path}">${path}</a></li>
@else
  <li class="muted">No files found.</li>
@endfor
@if(result.matches().size() > TreeSearch.MAX_PATH_COUNT)
  <li class="muted">These are the first ${TreeSearch.MAX_PATH_COUNT} matches. Type more of the path.</li>
@endif
@if(!result.complete())
  <li class="muted">The search timed out, so files may be missing.</li>
@endif
