package dev.legate.server.review;

import dev.legate.core.RefusedException;
import dev.legate.core.proto.CheckRunEdit;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewCommand;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.ObjectId;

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
    checkUrl(status.getTargetUrl());
    long id =
        executeCommand(
            access,
            ReviewCommand.newBuilder()
                .setAddStatus(
                    status.toBuilder()
                        .addAllCreatorFormerLogins(
                            access.principal().user().getFormerLoginsList())),
            status.getCommitId(),
            requestId);
    return store.readResult(
        access.projectId(),
        snapshot -> snapshot.reviews().findStatus(status.getCommitId(), id).orElseThrow());
  }

  /** Updates a check run, or starts one for a commit that the caller has resolved. */
  public CommitStatus editCheckRun(ProjectAccess access, CheckRunEdit edit, String requestId) {
    checkUrl(edit.getDetailsUrl());
    long id =
        executeCommand(
            access,
            ReviewCommand.newBuilder()
                .setEditCheckRun(
                    edit.toBuilder()
                        .addAllCreatorFormerLogins(
                            access.principal().user().getFormerLoginsList())),
            edit.getCommitId(),
            requestId);
    return store.readResult(
        access.projectId(), snapshot -> snapshot.reviews().findCheckRun(id).orElseThrow());
  }

  /**
   * Returns the ID of the status or run.
   *
   * @param commitId a commit without which no site applies the record, or empty for an update of a
   *     run, which follows the record that started the run
   */
  private long executeCommand(
      ProjectAccess access, ReviewCommand.Builder write, String commitId, String requestId) {
    access.require(Permission.WRITE);
    Command.Builder command = access.newCommand(requestId).setReview(write);
    if (!commitId.isEmpty()) {
      ObjectPayload payload =
          store.read(
              access.projectId(),
              snapshot -> snapshot.objects().referTo(List.of(ObjectId.fromString(commitId))));
      command.setObjects(payload);
    }
    return store.execute(access, command).getReviews(0).getCreatedIds(0);
  }

  /** Pages link to {@code url}, so a javascript: URL must never be stored. */
  private static void checkUrl(String url) {
    if (!url.isEmpty() && !WEB_URL.matcher(url).matches()) {
      throw new RefusedException(Code.INVALID, "target_url must start with http:// or https://");
    }
  }
}
