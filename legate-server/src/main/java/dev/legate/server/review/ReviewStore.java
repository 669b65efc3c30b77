package dev.legate.server.review;

import static dev.legate.core.RefusedException.requireAccepted;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Review;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.core.ref.RefNames;
import dev.legate.federation.Federation;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.TokenScope;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;

/** Reads and writes the review state of the projects that this node holds. */
public final class ReviewStore {
  private final SiteLog cluster;
  private final Federation federation;

  /** A computation on one snapshot. */
  @FunctionalInterface
  public interface Query<T> {
    T run(ReviewSnapshot snapshot) throws IOException;
  }

  public ReviewStore(SiteLog cluster, Federation federation) {
    this.cluster = cluster;
    this.federation = federation;
  }

  /** Runs {@code query} on a snapshot that has every write acknowledged at this site. */
  @CanIgnoreReturnValue
  public <T> T read(long projectId, Query<T> query) {
    try (ProjectHandle handle = cluster.read(projectId);
        ReviewSnapshot snapshot = new ReviewSnapshot(handle)) {
      return query.run(snapshot);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Lets the new ones among {@code branches} get their names, unless the link is down. */
  public void awaitClaims(long projectId, List<String> branches) {
    federation
        .readAfterClaims(
            projectId, alias -> branches.contains(RefNames.shortenBranch(alias.getName())))
        .close();
  }

  /** Reads what an accepted write produced. A refusal here would deny that the write happened. */
  public <T> T readResult(long projectId, Query<T> query) {
    try {
      return read(projectId, query);
    } catch (RefusedException e) {
      throw new OutcomeUnknownException("the write was accepted, but reading it back failed", e);
    }
  }

  public Review getReview(ProjectAccess access, int number) {
    return read(access.projectId(), snapshot -> snapshot.reviews().getReview(number));
  }

  /** Runs {@code command} at the site that owns what it writes, or throws its refusal. */
  @CanIgnoreReturnValue
  public CommandResult execute(
      ProjectAccess access, ReviewCommand.Builder command, String requestId) {
    return execute(access, access.newCommand(requestId).setReview(command));
  }

  @CanIgnoreReturnValue
  public CommandResult execute(ProjectAccess access, Command.Builder command) {
    // Readers may comment and vote, but not with a read-only token.
    access.principal().requireScope(TokenScope.REPO);
    return requireAccepted(federation.execute(command.build()));
  }
}
