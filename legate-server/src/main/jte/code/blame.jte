@import dev.legate.server.browse.BlameRange
@import dev.legate.server.browse.CommitInfo
@import dev.legate.server.web.code.Location
@import dev.legate.server.web.diff.FileView
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import java.util.List
@param Page page
@param Location location
@param List<String> lines
@param List<BlameRange> ranges
@template.layout.project(page = page, title = "Blame of " + location.path(), tab = "code", width = "wide", content = @`
  @template.code.pathBar(page = page, location = location, view = "blame", actions = @`<a class="button" href="${location.getUrl("blob")}?plain=1" data-keep-lines>View file</a>`)
  <div class="card" data-path="${location.path()}">
    <table class="source">
      <colgroup><col class="blame-column"><col class="number-column"><col></colgroup>
      <tbody data-highlight>
      @for(BlameRange range : ranges)
        !{CommitInfo commit = range.commit();}
        @for(int index = range.startIndex(); index < range.endIndex(); index++)
          <tr id="L${index + 1}">
            @if(index == range.startIndex())
              <td class="blame" rowspan="${range.endIndex() - index}" title="${commit.author().name()}: ${commit.subject()}">
                <span class="muted">@template.ui.time(commit.author().time()) · ${commit.author().name()}</span>
                <a class="title-link" href="${Urls.addParameter(Urls.toCommit(location.project(), commit.id()), "path", range.path())}#${FileView.computeId(range.path())}">${commit.subject()}</a>
              </td>
            @endif
            @template.code.line(index + 1, lines.get(index))
          </tr>
        @endfor
      @endfor
      </tbody>
    </table>
  </div>
`)
