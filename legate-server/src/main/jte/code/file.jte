@import static dev.legate.server.web.page.Formats.formatBytes
@import static dev.legate.server.web.page.Formats.formatCount
@import dev.legate.server.browse.FileContent
@import dev.legate.server.browse.TreeEntry
@import dev.legate.server.web.code.Location
@import dev.legate.server.web.page.ImageTypes
@import dev.legate.server.web.page.Page
@import dev.legate.server.web.page.Urls
@import gg.jte.Content
@import org.eclipse.jgit.lib.FileMode
@param Page page
@param Location location
@param TreeEntry entry
@param FileContent content
@param Content document = null
!{boolean plain = !page.getParameter("plain").isEmpty();}
!{boolean image = ImageTypes.isImage(entry.path());}
@template.layout.project(page = page, title = entry.path(), tab = "code", content = @`
  @template.code.pathBar(page = page, location = location, view = "blob")
  <div class="card" data-path="${entry.path()}">
    <div class="card-header">
      <span class="muted grow">
        @if(content instanceof FileContent.Text text)
          ${formatCount(text.lines().size(), "line")} ·
        @endif
        ${formatBytes(content.sizeBytes())}
        @if(entry.mode() != FileMode.REGULAR_FILE)
          · ${entry.kind() == TreeEntry.Kind.SYMLINK ? "symbolic link" : "executable"}
        @endif
      </span>
      @if(content instanceof FileContent.Text)
        @if(document != null || image)
          <a class="button small" href="${location.getUrl("blob")}${plain ? "" : "?plain=1"}">${plain ? "Preview" : "Source"}</a>
        @endif
        <a class="button small" href="${location.getUrl("blame")}" data-keep-lines>Blame</a>
      @endif
      <a class="button small" href="${Urls.toPath(location.project(), "blob", location.commit().id().name(), entry.path())}${plain ? "?plain=1" : ""}" data-keep-lines>Permalink</a>
      <a class="button small" href="${location.getUrl("raw")}">Raw</a>
    </div>
    @if(document != null && !plain)
      <article class="markdown document">${document}</article>
    @elseif(image && !plain)
      <div class="image-preview"><figure><img src="${location.getUrl("raw")}" alt="${entry.name()}"></figure></div>
    @elseif(content instanceof FileContent.Text text)
      <table class="source listing">
        <colgroup><col class="number-column"><col></colgroup>
        <tbody data-highlight>
        @for(int number = 1; number <= text.lines().size(); number++)
          <tr id="L${number}">@template.code.line(number, text.lines().get(number - 1))</tr>
        @endfor
        </tbody>
      </table>
    @else
      <p class="empty">
        This file is ${content instanceof FileContent.Binary ? "binary" : "too large to display"}.
        <a href="${location.getUrl("raw")}" download>Download it</a>.
      </p>
    @endif
  </div>
`)
