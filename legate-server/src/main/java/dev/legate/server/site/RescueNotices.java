package dev.legate.server.site;

import com.google.common.collect.Iterables;
import dev.legate.core.proto.CatalogCommand;
import dev.legate.core.proto.RescueNotice;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Authorizer;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.TokenScope;
import java.util.ArrayList;
import java.util.List;

/** Tells users which of their pushes a retired site delivered too late to move their refs. */
public final class RescueNotices {
  private static final int MAX_PUSH_OUTPUT_COUNT = 5;

  /** A notice, with the {@code OWNER/NAME} of its project. */
  public record Entry(String project, RescueNotice notice) {}

  private final Catalog catalog;
  private final Authorizer authorizer;
  private final Federation federation;

  public RescueNotices(Catalog catalog, Authorizer authorizer, Federation federation) {
    this.catalog = catalog;
    this.authorizer = authorizer;
    this.federation = federation;
  }

  /** Returns the user's notices in the projects that the user can still read. */
  public List<Entry> listNotices(Principal user) {
    // Every push calls this, and most installations never retire a site.
    if (!federation.hasRetiredSites()) {
      return List.of();
    }
    return catalog.view().listRescueNotices(user.id()).stream()
        .flatMap(notice ->
            authorizer
                .findAccess(user, notice.getProjectId())
                .map(access -> new Entry(access.fullName(), notice))
                .stream())
        .toList();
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
    lines.add("A site was retired before it delivered these pushes of yours:");
    for (Entry entry : Iterables.limit(entries, MAX_PUSH_OUTPUT_COUNT)) {
      lines.add(
          "    %s in %s is saved as %s"
              .formatted(entry.notice().getRef(), entry.project(), entry.notice().getRescueRef()));
    }
    lines.add(
        "Fetch what you need and push it again. Your dashboard lists all %d until you dismiss them:"
            .formatted(entries.size()));
    lines.add("    " + baseUrl + "/");
    return lines;
  }
}
