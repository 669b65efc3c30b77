package dev.legate.server.web.code;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Review;
import dev.legate.core.review.ReviewView;
import dev.legate.server.http.RequestContext;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.Repository;

/** The lists of branches and tags, with the site that owns each. */
public final class BranchPages {
  private final PageRenderer pages;

  /** A branch or a tag. {@code isFinal} tells whether the primary has applied its last update. */
  public record RefRow(
      String name,
      String owner,
      RefHistoryEntry lastUpdate,
      boolean isFinal,
      boolean isProtected,
      List<Review> reviews) {}

  public BranchPages(PageRenderer pages) {
    this.pages = pages;
  }

  public void registerRoutes(CodeRoutes routes) {
    routes.get("/branches", (request, view, _) -> showRefs(request, view, Constants.R_HEADS));
    routes.get("/tags", (request, view, _) -> showRefs(request, view, Constants.R_TAGS));
  }

  private void showRefs(RequestContext request, ProjectView view, String prefix) {
    Predicate<String> query = Form.fromQuery(request).getFilter("q");
    String defaultRef = Constants.R_HEADS + request.access().project().getDefaultBranch();
    Stream<RefState> refs =
        view.refs().list(prefix).stream()
            .filter(ref -> query.test(ref.getName().substring(prefix.length())))
            .sorted(
                Comparator.comparing((RefState ref) -> ref.getName().equals(defaultRef))
                    .thenComparingLong(RefState::getUpdatedAtMillis)
                    .reversed());
    Slice<RefRow> rows = Slice.of(request, refs).map(ref -> createRow(view, ref));
    pages.render(
        request, "code/branches", Map.of("refs", rows, "tags", prefix.equals(Constants.R_TAGS)));
  }

  private static RefRow createRow(ProjectView view, RefState ref) {
    String name = Repository.shortenRefName(ref.getName());
    RefHistoryEntry update = view.refs().listHistory(ref.getName(), ref.getVersion(), 1).getFirst();
    return new RefRow(
        name,
        view.leases().getOwner(ref.getName()),
        update,
        view.isFinal(update.getSite(), update.getSequence()),
        view.isProtected(ref.getName()),
        ref.getName().startsWith(Constants.R_HEADS)
            ? new ReviewView(view).listOpenBySource(name)
            : List.of());
  }
}
