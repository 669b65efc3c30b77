package dev.legate.server.web.code;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Review;
import dev.legate.core.review.ReviewView;
import dev.legate.server.auth.Permission;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.repository.BranchService;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.Repository;

/** The lists of branches and tags, with the site that owns each. */
public final class BranchPages {
  private final BranchService branchService;
  private final PageRenderer pages;

  /** A branch or a tag. {@code isFinal} tells whether the primary has applied its last update. */
  public record RefRow(
      String name,
      String owner,
      RefHistoryEntry lastUpdate,
      boolean isFinal,
      boolean isProtected,
      List<Review> reviews) {}

  public BranchPages(BranchService branchService, PageRenderer pages) {
    this.branchService = branchService;
    this.pages = pages;
  }

  public void registerRoutes(CodeRoutes routes) {
    routes.get("/branches", (request, view, _) -> showRefs(request, view, Constants.R_HEADS));
    routes
        .routes()
        .post(
            "/{owner}/{repo}/branches/rename",
            AccessRule.project(Permission.WRITE),
            this::renameBranch);
    routes.get("/tags", (request, view, _) -> showRefs(request, view, Constants.R_TAGS));
    routes.get("/branch-options", (request, view, _) -> showOptions(request, view));
  }

  private void renameBranch(RequestContext request) throws IOException {
    Form form = Form.fromBody(request);
    branchService.renameBranch(
        request.access(),
        form.getTrimmed("branch"),
        form.getTrimmed("new_name"),
        request.requestId());
    pages.redirect(request, Urls.toProject(request.access().project()) + "/branches");
  }

  private void showRefs(RequestContext request, ProjectView view, String prefix) {
    Slice<RefRow> rows = findRefs(request, view, prefix).map(ref -> createRow(view, ref));
    pages.render(
        request, "code/branches", Map.of("refs", rows, "tags", prefix.equals(Constants.R_TAGS)));
  }

  private void showOptions(RequestContext request, ProjectView view) {
    Slice<String> branches =
        findRefs(request, view, Constants.R_HEADS)
            .map(ref -> Repository.shortenRefName(ref.getName()));
    pages.render(request, "code/branchOptions", Map.of("branches", branches));
  }

  /** Orders the matches of {@code q}: the exact one, the default branch, then the most recent. */
  private static Slice<RefState> findRefs(RequestContext request, ProjectView view, String prefix) {
    Form query = Form.fromQuery(request);
    Predicate<String> filter = query.getFilter("q");
    String exactRef = prefix + query.getTrimmed("q");
    String defaultRef = Constants.R_HEADS + request.access().project().getDefaultBranch();
    NavigableSet<RefState> best =
        new TreeSet<>(
            Comparator.comparing((RefState ref) -> ref.getName().equals(exactRef))
                .thenComparing(ref -> ref.getName().equals(defaultRef))
                .thenComparingLong(RefState::getUpdatedAtMillis)
                .reversed()
                .thenComparing(RefState::getName));
    int maxCount = Slice.getOffset(request) + Slice.SIZE + 1;
    view.refs()
        .scan(
            prefix,
            ref -> {
              if (filter.test(ref.getName().substring(prefix.length()))) {
                best.add(ref);
              }
              if (best.size() > maxCount) {
                best.pollLast();
              }
              return true;
            });
    return Slice.of(request, best.stream());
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
