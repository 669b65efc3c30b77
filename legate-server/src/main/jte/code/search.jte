@import dev.legate.server.browse.TreeSearch
@import dev.legate.server.diff.InvisibleCharacters
@import dev.legate.server.web.code.Location
@import dev.legate.server.web.page.Page
@param Page page
@param Location location
@param TreeSearch.Result<TreeSearch.FileMatch> result
@template.layout.project(page = page, title = "Search", tab = "code", content = @`
  @template.code.pathBar(page = page, location = location, view = "search")
  @if(!result.complete())
    <p class="notice warning">The search stopped at its limit of matches or time, so matches may be missing.</p>
  @endif
  @for(TreeSearch.FileMatch file : result.matches())
    !{String url = location.getUrl("blob", file.path());}
    <div class="card">
      <div class="card-header"><a class="title-link" href="${url}">${file.path()}</a></div>
      <table class="source listing">
        <colgroup><col class="number-column"><col></colgroup>
        <tbody>
        @for(TreeSearch.LineMatch line : file.lines())
          <tr><td class="number"><a href="${url}?plain=1#L${line.number()}">${line.number()}</a></td><td class="code">${InvisibleCharacters.revealAll(line.excerpt())}</td></tr>
        @endfor
        </tbody>
      </table>
    </div>
  @else
    <p class="empty">${page.getParameter("q").isEmpty() ? "Type the text to search for." : "No matches in the text files of up to 4 MiB."}</p>
  @endfor
`)
