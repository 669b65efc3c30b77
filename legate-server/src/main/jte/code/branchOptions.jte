@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Slice
@import dev.legate.server.web.page.Urls
@param Page page
@param Slice<String> branches
<%-- With the parameter view, the items of the branch menu; otherwise those of a datalist. --%>
!{String view = Urls.encodePath(page.getParameter("view"));}
@if(view.isEmpty())
  @for(String branch : branches.items())
    <option value="${branch}"></option>
  @endfor
@else
  @for(String branch : branches.items())
    <li><a class="menu-item" href="${Urls.toPath(page.access().project(), view, branch, page.getParameter("path"))}">${branch}</a></li>
  @else
    <li class="muted">No branches found.</li>
  @endfor
  @if(branches.hasNext())
    <li class="muted">Type to find more.</li>
  @endif
@endif
