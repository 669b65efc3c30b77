package dev.legate.core.status;

import dev.legate.core.CommandContext;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.CheckRun;
import dev.legate.core.proto.CheckRunEdit;
import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.ReviewChange;
import dev.legate.core.review.ReviewChanges;
import dev.legate.core.review.ReviewEmitter;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.ReviewView;
import dev.legate.core.review.Reviews;
import dev.legate.core.review.WriteStamps;

/** Evaluates commands on commit statuses and check runs. */
public final class StatusHandler {
  private StatusHandler() {}

  public static void addStatus(CommandContext context, CommitStatus input) {
    ReviewLimits.checkNotBlank("context", input.getContext());
    ReviewLimits.checkLine("context", input.getContext(), ReviewLimits.MAX_NAME_LENGTH);
    ReviewLimits.checkLine("target_url", input.getTargetUrl(), ReviewLimits.MAX_URL_LENGTH);
    ReviewLimits.checkCount(
        "characters in the description",
        input.getDescription().length(),
        ReviewLimits.MAX_TITLE_LENGTH);
    CommitStatus.Builder status =
        input.toBuilder()
            .setId(context.allocateId())
            .setCreator(Reviews.toUser(context.actor()))
            .setCreated(WriteStamps.create(context));
    if (input.hasCheckRun()) {
      ReviewLimits.checkLine(
          "external_id", input.getCheckRun().getExternalId(), ReviewLimits.MAX_URL_LENGTH);
      if (input.getCheckRun().getId() == 0) {
        status.getCheckRunBuilder().setId(status.getId()).setStartedAtMillis(context.timeMillis());
      }
    }
    status.clearReceived();
    if (status.getState() == CommitStatus.State.SUCCESS) {
      status.setReceived(ConcurrentStatuses.describeReceived(context.tables(), status.build()));
    }
    ReviewEmitter.emit(context, 0, ReviewChange.newBuilder().setStatus(status));
    context
        .result()
        .addReviewsBuilder()
        .addCreatedIds(status.hasCheckRun() ? status.getCheckRun().getId() : status.getId());
  }

  public static void editCheckRun(CommandContext context, CheckRunEdit edit) {
    CommitStatus.Builder status =
        edit.hasId()
            ? getEditableRun(context, edit.getId())
            : CommitStatus.newBuilder()
                .setCommitId(edit.getCommitId())
                .setCheckRun(CheckRun.newBuilder().setStatus("queued"));
    status.clearCreatorFormerLogins().addAllCreatorFormerLogins(edit.getCreatorFormerLoginsList());
    CheckRun.Builder run = status.getCheckRunBuilder();
    if (edit.hasName()) {
      status.setContext(edit.getName());
    }
    if (edit.hasDetailsUrl()) {
      status.setTargetUrl(edit.getDetailsUrl());
    }
    if (edit.hasExternalId()) {
      run.setExternalId(edit.getExternalId());
    }
    if (edit.hasTitle()) {
      status.setDescription(edit.getTitle());
      run.setSummary(edit.getSummary());
    }
    if (edit.hasState()) {
      status.setState(edit.getState());
      run.setStatus(edit.getStatus()).setConclusion(edit.getConclusion());
    } else if (!edit.getStatus().isEmpty() && run.getConclusion().isEmpty()) {
      throw new RefusedException(
          Code.INVALID, "status=%s requires a conclusion".formatted(edit.getStatus()));
    }
    addStatus(context, status.build());
  }

  /** One site evaluates all updates of a run, so that none overwrites the fields of another. */
  private static CommitStatus.Builder getEditableRun(CommandContext context, long id) {
    CommitStatus stored =
        new ReviewView(context.view())
            .findCheckRun(id)
            .orElseThrow(() ->
                new RefusedException(Code.NOT_FOUND, "check run %d does not exist".formatted(id)));
    if (stored.getCreator().getId() != context.actor().getUserId()) {
      throw new RefusedException(
          Code.FORBIDDEN,
          "only %s can update this check run".formatted(stored.getCreator().getLogin()));
    }
    CommitStatus.Builder status = stored.toBuilder();
    status.getCheckRunBuilder().setOrderStamp(CommitStatuses.getOrderStamp(stored));
    String owner =
        ReviewChanges.getSuccessor(context.view(), status.getCheckRun().getOrderStamp().getSite());
    if (!owner.equals(context.site())) {
      throw RefusedException.forOtherOwner("check run " + id, owner);
    }
    return status;
  }
}
