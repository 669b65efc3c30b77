package dev.legate.server.web.code;

import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.AliasView;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.RefState;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.Review;
import dev.legate.core.ref.RefNames;
import dev.legate.core.ref.RefView;
import dev.legate.core.review.ReviewView;
import dev.legate.server.auth.Permission;
import dev.legate.server.browse.BrowseService;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.browse.DivergenceCounter;
import dev.legate.server.browse.DivergenceCounter.Divergence;
import dev.legate.server.browse.Revisions;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.RequestContext;
import dev.legate.server.repository.AliasNotices;
import dev.legate.server.repository.BranchService;
import dev.legate.server.web.page.Form;
import dev.legate.server.web.page.PageRenderer;
import dev.legate.server.web.page.Slice;
import dev.legate.server.web.page.Urls;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;

/** The lists of branches and tags, with the site that owns each. */
public final class BranchPages {
  private final BranchService branchService;
  private final BrowseService browse;
  private final PageRenderer pages;

  /**
   * A branch or a tag. {@code revision} names it in a URL, and {@code isFinal} tells whether the
   * primary has applied its last update.
   */
  public record RefRow(
      String name,
      String revision,
      String owner,
      RefHistoryEntry lastUpdate,
      boolean isFinal,
      boolean isProtected,
      boolean isProvisional,
      List<Review> reviews,
      List<Integer> incomingNumbers,
      Optional<String> commitId,
      Optional<Instant> commitTime,
      Optional<Divergence> divergence) {
    /** Returns the numbers of the reviews that a deletion affects, separated by commas. */
    public String formatReviewNumbers() {
      return Stream.concat(reviews.stream().map(Review::getNumber), incomingNumbers.stream())
          .map(String::valueOf)
          .collect(Collectors.joining(","));
    }
  }

  public BranchPages(BranchService branchService, BrowseService browse, PageRenderer pages) {
    this.browse = browse;
    this.branchService = branchService;
    this.pages = pages;
  }

  public void registerRoutes(CodeRoutes routes) {
    routes.get(
        "/branches",
        (request, view, repository) -> showRefs(request, view, repository, Constants.R_HEADS));
    routes
        .routes()
        .post(
            "/{owner}/{repo}/branches/rename",
            AccessRule.project(Permission.WRITE),
            this::renameBranch);
    routes
        .routes()
        .post(
            "/{owner}/{repo}/branches/delete",
            AccessRule.project(Permission.WRITE),
            this::deleteBranch);
    routes
        .routes()
        .post(
            "/{owner}/{repo}/branches/dismiss-alias",
            AccessRule.project(Permission.WRITE),
            this::dismissAlias);
    routes.get(
        "/tags",
        (request, view, repository) -> showRefs(request, view, repository, Constants.R_TAGS));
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

  private void deleteBranch(RequestContext request) {
    Form form = Form.fromBody(request);
    branchService.deleteBranch(
        request.access(),
        form.get("branch"),
        form.get("sha"),
        form.getIntList("shown_reviews"),
        request.requestId());
    pages.redirect(request, Urls.toProject(request.access().project()) + "/branches");
  }

  private void dismissAlias(RequestContext request) {
    branchService.dismissAlias(
        request.access(), Form.fromBody(request).get("branch"), request.requestId());
    pages.redirect(request, Urls.toProject(request.access().project()) + "/branches");
  }

  private void showRefs(
      RequestContext request, ProjectView view, Repository repository, String prefix)
      throws IOException {
    Slice<RefState> refs = findRefs(request, view, prefix);
    String baseId =
        view.refs().getObjectId(Constants.R_HEADS + request.access().project().getDefaultBranch());
    // No row keeps a commit message, which can have megabytes.
    request.task().getWorkingSet().assumeStreaming();
    AliasView aliases = request.access().getAliases(view);
    List<RefRow> rows = new ArrayList<>();
    try (var counter = new DivergenceCounter(repository)) {
      for (RefState ref : refs.items()) {
        Optional<CommitInfo> commit = Optional.empty();
        Optional<Divergence> divergence = Optional.empty();
        try {
          commit = browse.findCommit(repository, ObjectId.fromString(ref.getObjectId()));
          if (prefix.equals(Constants.R_HEADS) && !baseId.isEmpty() && commit.isPresent()) {
            divergence = counter.countCommits(ObjectId.fromString(baseId), commit.get().id());
          }
        } catch (RefusedException e) {
          // A ref that reaches a purged commit stays listed, so that a user can delete it.
          if (e.getRefusal().getCode() != Code.NOT_FOUND) {
            throw e;
          }
        }
        rows.add(createRow(aliases, ref, commit, divergence));
      }
    }
    pages.render(
        request,
        "code/branches",
        Map.of(
            "refs",
            Slice.of(request, rows, refs.hasNext()),
            "tags",
            prefix.equals(Constants.R_TAGS),
            "defaultRevision",
            Revisions.formatBranch(aliases.refs(), request.access().project().getDefaultBranch()),
            "noticesByBranch",
            describeFailedClaims(aliases)));
  }

  private void showOptions(RequestContext request, ProjectView view) {
    RefView refs = request.access().getAliases(view).refs();
    // Without the parameter, the options are those of a field that takes only branches.
    boolean isMenu = request.queryParam("view").isPresent();
    Slice<String> branches =
        findRefs(request, view, Constants.R_HEADS)
            .map(ref -> RefNames.shortenBranch(ref.getName()))
            .map(branch -> isMenu ? Revisions.formatBranch(refs, branch) : branch);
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
    AliasView aliases = request.access().getAliases(view);
    // A second row would look like a copy, whose deletion loses nothing.
    Set<String> aliasedRefs =
        aliases.listAliases().values().stream()
            .filter(alias -> alias.getState() != BranchAlias.State.DELETED)
            .filter(alias -> filter.test(RefNames.shortenBranch(alias.getName())))
            .map(BranchAlias::getStoredRef)
            .collect(Collectors.toSet());
    aliases
        .refs()
        .scan(
            prefix,
            ref -> {
              if (filter.test(ref.getName().substring(prefix.length()))
                  && !aliasedRefs.contains(ref.getName())) {
                best.add(ref);
              }
              if (best.size() > maxCount) {
                best.pollLast();
              }
              return true;
            });
    return Slice.of(request, best.stream());
  }

  private static RefRow createRow(
      AliasView aliases,
      RefState ref,
      Optional<CommitInfo> commit,
      Optional<Divergence> divergence) {
    ProjectView view = aliases.view();
    String storedRef =
        aliases.findAlias(ref.getName()).map(BranchAlias::getStoredRef).orElse(ref.getName());
    String storedName = Repository.shortenRefName(storedRef);
    RefHistoryEntry update = view.refs().listHistory(storedRef, ref.getVersion(), 1).getFirst();
    return new RefRow(
        Repository.shortenRefName(ref.getName()),
        RefNames.isBranch(ref.getName())
            ? Revisions.formatBranch(aliases.refs(), RefNames.shortenBranch(ref.getName()))
            : ref.getName(),
        view.leases().getOwner(storedRef),
        update,
        view.isFinal(update.getSite(), update.getSequence()),
        view.isProtected(storedRef),
        AliasView.findByStoredRef(view, storedRef)
            .filter(alias -> alias.getState() == BranchAlias.State.PROVISIONAL)
            .isPresent(),
        storedRef.startsWith(Constants.R_HEADS)
            ? new ReviewView(view).listOpenBySource(storedName)
            : List.of(),
        storedRef.startsWith(Constants.R_HEADS) && !view.isProtected(storedRef)
            ? new ReviewView(view).listOpenNumbersByTarget(storedName)
            : List.of(),
        commit.map(info -> info.id().name()),
        commit.map(info -> info.committer().time()),
        divergence);
  }

  private static Map<String, String> describeFailedClaims(AliasView aliases) {
    Map<String, String> noticesByBranch = new TreeMap<>();
    aliases.listAllAliases().values().stream()
        .filter(alias -> alias.getState() != BranchAlias.State.PROVISIONAL)
        .limit(Slice.SIZE)
        .forEach(alias ->
            noticesByBranch.put(
                Repository.shortenRefName(alias.getName()),
                AliasNotices.describeAlias(aliases, alias)));
    return noticesByBranch;
  }
}
