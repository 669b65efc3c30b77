package dev.legate.server.review;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Records the results that CI systems report for commits. They need no lease. */
public final class StatusService {
  private static final Pattern WEB_URL = Pattern.compile("(?i)https?://\\S.*");

  private final ReviewStore store;

  public StatusService(ReviewStore store) {
    this.store = store;
  }

  /** Returns failure if any status failed, success if all succeeded, and otherwise pending. */
  public static CommitStatus.State combineStates(List<CommitStatus> latestStatuses) {
    Set<CommitStatus.State> states =
        latestStatuses.stream().map(CommitStatus::getState).collect(Collectors.toSet());
    if (states.contains(CommitStatus.State.FAILURE) || states.contains(CommitStatus.State.ERROR)) {
      return CommitStatus.State.FAILURE;
    }
    return states.equals(Set.of(CommitStatus.State.SUCCESS))
        ? CommitStatus.State.SUCCESS
        : CommitStatus.State.PENDING;
  }

  /** Adds {@code status}, whose commit the caller has resolved in this project. */
  public CommitStatus addStatus(ProjectAccess access, CommitStatus status, String requestId) {
    access.require(Permission.WRITE);
    // Pages link to it, so a javascript: URL must never be stored.
    if (!status.getTargetUrl().isEmpty() && !WEB_URL.matcher(status.getTargetUrl()).matches()) {
      throw new RefusedException(Code.INVALID, "target_url must start with http:// or https://");
    }
    long id =
        store
            .execute(access, ReviewCommand.newBuilder().setAddStatus(status), requestId)
            .getReviews(0)
            .getCreatedIds(0);
    return store.readResult(
        access.projectId(),
        snapshot -> snapshot.reviews().findStatus(status.getCommitId(), id).orElseThrow());
  }
}
