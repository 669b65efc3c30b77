@import static dev.legate.server.web.page.Formats.abbreviateId
@import dev.legate.server.web.code.Location
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import gg.jte.Content
@import java.util.List
@import org.eclipse.jgit.lib.ObjectId
@param Page page
@param Location location
@param String view
@param Content actions = null
<div class="row">
  <details class="menu">
    <summary class="button">
      @template.ui.icon("branch")
      ${ObjectId.isId(location.revision()) ? abbreviateId(location.revision()) : location.revision()}
      @template.ui.icon("chevron")
    </summary>
    <div class="menu-panel left stack tight">
      <input type="search" aria-label="Filter branches" placeholder="Filter branches">
      <ul class="plain-list" data-options="${Urls.addParameter(page.projectUrl() + "/branch-options?view=" + view, "path", location.path())}"></ul>
      <a class="button" href="${page.projectUrl()}/branches">All branches and tags</a>
    </div>
  </details>
  <h1 class="breadcrumbs grow">
    <a href="${location.getUrl("tree", "")}">${location.project().getName()}</a>
    !{List<String> segments = location.path().isEmpty() ? List.of() : List.of(location.path().split("/"));}
    @for(int index = 0; index < segments.size(); index++)
      <span class="muted">/</span>
      @if(index == segments.size() - 1)
        <strong>${segments.get(index)}</strong>
      @else
        <a href="${location.getUrl("tree", String.join("/", segments.subList(0, index + 1)))}">${segments.get(index)}</a>
      @endif
    @endfor
  </h1>
  @if(!view.equals("commits"))
    <form action="${location.getUrl("search", "")}">
      <input type="search" name="q" value="${page.getParameter("q")}" aria-label="Search in files" placeholder="Search in files">
    </form>
    <details class="menu">
      <summary class="button">Go to file</summary>
      <div class="menu-panel form stack tight">
        <input type="search" aria-label="Parts of a path" placeholder="Parts of a path">
        <ul class="plain-list" data-options="${location.getUrl("file-options", "")}"></ul>
      </div>
    </details>
    <a class="button" href="${location.getUrl("commits")}">@template.ui.icon("clock") History</a>
  @endif
  ${actions}
</div>
