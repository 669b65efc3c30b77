package dev.legate.server.site;

import com.google.common.collect.Iterables;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.catalog.CatalogView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.RescueNotice;
import dev.legate.server.auth.Authorizer;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.TokenScope;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells users which of their pushes arrived late: from a sealed site, whose rescue did not replay
 * them, or in a project that was being deleted, where they kept their refs. A late comment has the
 * scope of its review instead of a ref.
 */
public final class RescueNotices {
  private static final int MAX_PUSH_OUTPUT_COUNT = 5;

  /** A notice, with the current state of its project. */
  public record Entry(Project project, RescueNotice notice) {
    public String getProjectName() {
      return CatalogNames.formatFullName(project);
    }

    public boolean isProjectDeleted() {
      return project.getLifecycle() == Project.Lifecycle.DELETED;
    }

    public String describeSubject() {
      if (!notice.getDescription().isEmpty()) {
        return notice.getDescription();
      }
      return Scopes.parseReviewNumber(notice.getRef())
          .map(number -> "comment on review #" + number)
          .orElse(notice.getRef());
    }

    /** Completes a sentence about the subject. */
    public String describeOutcome() {
      if (!isProjectDeleted()) {
        return (notice.getRescueRef().isEmpty()
                ? "was not applied"
                : "is saved as " + notice.getRescueRef())
            + " when %s rejoined".formatted(notice.getSite());
      }
      return project.getPurged()
          ? "was erased with the project"
          : "was deleted with project %d, which a site administrator can restore"
              .formatted(project.getId());
    }
  }

  private final Catalog catalog;
  private final Authorizer authorizer;

  public RescueNotices(Catalog catalog, Authorizer authorizer) {
    this.catalog = catalog;
    this.authorizer = authorizer;
  }

  /** Returns the user's notices in deleted projects and in those that the user can still read. */
  public List<Entry> listNotices(Principal user) {
    CatalogView view = catalog.view();
    return view.listRescueNotices(user.id()).stream()
        .map(notice -> new Entry(view.requireProject(notice.getProjectId()), notice))
        .filter(entry ->
            entry.isProjectDeleted()
                || entry.notice().getNameHolderId() != 0
                || ((!entry.notice().getRescueRef().equals(entry.notice().getRef())
                        || !entry.notice().getDescription().isEmpty())
                    && authorizer.findAccess(user, entry.project().getId()).isPresent()))
        .toList();
  }

  /** Refuses a push that may come from a clone of a rescued project which had the same name. */
  public void requireIntendedProject(ProjectAccess access) {
    CatalogView view = catalog.view();
    for (RescueNotice notice : view.listRescueNotices(access.principal().id())) {
      if (notice.getNameHolderId() == access.projectId()) {
        throw new RefusedException(
            Code.CONFLICT,
            "the project of this name that you pushed to at %s is now %s; change the remote of its clones, and dismiss the notice on your dashboard to push here"
                .formatted(
                    notice.getSite(),
                    CatalogNames.formatFullName(view.requireProject(notice.getProjectId()))));
      }
    }
  }

  public void dismissNotices(Principal user, String requestId) {
    user.requireScope(TokenScope.REPO);
    catalog.execute(
        user.toActor(), CatalogCommand.newBuilder().setDismissRescueNotices(user.id()), requestId);
  }

  /** Returns the lines for the output of a push, or none. */
  public List<String> describeNotices(Principal user, String baseUrl) {
    List<Entry> entries = listNotices(user);
    if (entries.isEmpty()) {
      return List.of();
    }
    List<String> lines = new ArrayList<>();
    lines.add("These changes of yours reached the primary too late:");
    for (Entry entry : Iterables.limit(entries, MAX_PUSH_OUTPUT_COUNT)) {
      lines.add(
          "    %s in %s %s"
              .formatted(entry.describeSubject(), entry.getProjectName(), entry.describeOutcome()));
    }
    lines.add(
        "Fetch what you need and push it again. Your dashboard lists all %d until you dismiss them:"
            .formatted(entries.size()));
    lines.add("    " + baseUrl + "/");
    return lines;
  }
}
