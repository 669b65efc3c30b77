package dev.legate.server.web.code;

import com.google.common.collect.Streams;
import dev.legate.core.ProjectView;
import dev.legate.server.browse.BlameRange;
import dev.legate.server.browse.BrowseService;
import dev.legate.server.browse.FileContent;
import dev.legate.server.browse.TreeEntry;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.web.markdown.Markdown;
import dev.legate.server.web.page.ImageTypes;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import gg.jte.Content;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.Repository;

/** Directories, files, blame and raw files. */
public final class TreePages {
  /** Browsers take many seconds to lay out a longer table. */
  private static final int MAX_LINE_COUNT = 50_000;

  private static final int ENTRIES_PER_PAGE = 1000;
  private static final int MAX_MARKDOWN_BYTES = 1 << 20;
  private static final Pattern MARKDOWN_NAME = Pattern.compile("(?i).*\\.(md|markdown)");
  private static final Pattern README_NAME = Pattern.compile("(?i)readme\\.(md|markdown)");

  /** An SVG file that is opened as a page gets a unique origin, and can run and load nothing. */
  private static final String RAW_CONTENT_SECURITY_POLICY =
      "default-src 'none'; style-src 'unsafe-inline'; sandbox";

  private final BrowseService browse;
  private final PageRenderer pages;

  public TreePages(BrowseService browse, PageRenderer pages) {
    this.browse = browse;
    this.pages = pages;
  }

  public void registerRoutes(CodeRoutes routes) {
    routes.get("", this::showHome);
    routes.get("/tree/<location>", this::showEntry);
    routes.get("/blob/<location>", this::showEntry);
    routes.get("/blame/<location>", this::showBlame);
    routes.get("/raw/<location>", this::serveRawFile);
  }

  private void showHome(RequestContext request, ProjectView view, Repository repository)
      throws IOException {
    String defaultBranch = request.access().project().getDefaultBranch();
    if (view.refs().find(Constants.R_HEADS + defaultBranch).isPresent()) {
      showEntry(request, view, repository);
    } else {
      pages.render(request, "code/empty", Map.of());
    }
  }

  private void showEntry(RequestContext request, ProjectView view, Repository repository)
      throws IOException {
    Location location = Location.resolve(request, view, repository, browse);
    TreeEntry entry = getEntry(repository, location);
    Map<String, Object> parameters = new HashMap<>(Map.of("location", location));
    if (entry.isBlob()) {
      FileContent content = readDisplayableFile(repository, entry);
      parameters.put("entry", entry);
      parameters.put("content", content);
      renderMarkdown(location, entry, content)
          .ifPresent(document -> parameters.put("document", document));
      pages.render(request, "code/file", parameters);
      return;
    }
    Iterable<TreeEntry> entries = browse.listDirectory(repository, entry);
    Optional<TreeEntry> readme =
        Streams.stream(entries)
            .filter(child ->
                child.kind() == TreeEntry.Kind.FILE && README_NAME.matcher(child.name()).matches())
            .findFirst();
    if (readme.isPresent()) {
      renderMarkdown(location, readme.get(), browse.readFile(repository, readme.get().id()))
          .ifPresent(document -> parameters.put("readme", document));
    }
    parameters.put("entries", Slice.of(request, Streams.stream(entries), ENTRIES_PER_PAGE));
    pages.render(request, "code/tree", parameters);
  }

  private void showBlame(RequestContext request, ProjectView view, Repository repository)
      throws IOException {
    Location location = Location.resolve(request, view, repository, browse);
    TreeEntry entry = getEntry(repository, location);
    if (entry.kind() == TreeEntry.Kind.FILE
        && readDisplayableFile(repository, entry) instanceof FileContent.Text text) {
      List<BlameRange> ranges = browse.blameFile(repository, location.commit().id(), entry.path());
      pages.render(
          request,
          "code/blame",
          Map.of("location", location, "lines", text.lines(), "ranges", ranges));
    } else {
      pages.redirect(request, location.getUrl("blob"));
    }
  }

  private void serveRawFile(RequestContext request, ProjectView view, Repository repository)
      throws IOException {
    Location location = Location.resolve(request, view, repository, browse);
    TreeEntry entry = getEntry(repository, location);
    if (!entry.isBlob()) {
      throw HttpError.notFound("The path " + entry.path() + " is a directory");
    }
    boolean text = browse.readFile(repository, entry.id()) instanceof FileContent.Text;
    ObjectLoader blob = repository.open(entry.id(), Constants.OBJ_BLOB);
    request
        .http()
        .header("Content-Security-Policy", RAW_CONTENT_SECURITY_POLICY)
        .header("X-Content-Type-Options", "nosniff")
        .header("Cross-Origin-Resource-Policy", "same-origin")
        .header("Cache-Control", "private, no-cache")
        .contentType(
            ImageTypes.findMediaType(entry.path())
                .orElse(text ? "text/plain; charset=utf-8" : "application/octet-stream"));
    blob.copyTo(request.openResponse());
  }

  private TreeEntry getEntry(Repository repository, Location location) throws IOException {
    return browse
        .findEntry(repository, location.commit(), location.path())
        .filter(entry -> entry.kind() != TreeEntry.Kind.SUBMODULE)
        .orElseThrow(() ->
            HttpError.notFound(
                "There is no file or directory %s in %s"
                    .formatted(location.path(), location.revision())));
  }

  private FileContent readDisplayableFile(Repository repository, TreeEntry entry)
      throws IOException {
    FileContent content = browse.readFile(repository, entry.id());
    return content instanceof FileContent.Text text && text.lines().size() > MAX_LINE_COUNT
        ? new FileContent.TooLarge(content.sizeBytes())
        : content;
  }

  private static Optional<Content> renderMarkdown(
      Location location, TreeEntry entry, FileContent content) {
    if (!MARKDOWN_NAME.matcher(entry.name()).matches()
        || content.sizeBytes() > MAX_MARKDOWN_BYTES
        || !(content instanceof FileContent.Text text)) {
      return Optional.empty();
    }
    String directory = entry.path().substring(0, Math.max(0, entry.path().lastIndexOf('/')));
    return Optional.of(
        Markdown.renderDocument(
            String.join("\n", text.lines()),
            location.getUrl("blob", ""),
            location.getUrl("raw", ""),
            Urls.encodePath(directory)));
  }
}
