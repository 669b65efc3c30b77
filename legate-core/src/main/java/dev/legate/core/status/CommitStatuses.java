package dev.legate.core.status;

import dev.legate.core.proto.CommitStatus;
import dev.legate.core.proto.WriteStamp;

/** Properties of one {@link CommitStatus}. */
public final class CommitStatuses {
  private CommitStatuses() {}

  public static WriteStamp getOrderStamp(CommitStatus status) {
    return status.getCheckRun().hasOrderStamp()
        ? status.getCheckRun().getOrderStamp()
        : status.getCreated();
  }

  public static boolean isFailing(CommitStatus status) {
    return status.getState() == CommitStatus.State.FAILURE
        || status.getState() == CommitStatus.State.ERROR;
  }
}
