package dev.legate.core.request;

import dev.legate.core.proto.CommandOrBuilder;

/** The keys of the request table. The key of a {@code position} row is the request ID itself. */
final class RowKeys {
  /** Starts the key of each row that expires. No request ID starts with it. */
  static final String EXPIRING = "~";

  private RowKeys() {}

  static String ofLocalWrite(String requestId) {
    return EXPIRING + "local:" + requestId;
  }

  /** Omits a push's generation, so that running a push again first settles its earlier attempt. */
  static String getAttemptOwnerId(CommandOrBuilder command) {
    if (!command.getAttemptId().isEmpty()) {
      return command.getAttemptId();
    }
    return command.hasPushPart() ? command.getPushPart().getContentId() : command.getRequestId();
  }

  static String ofUnanswered(CommandOrBuilder command) {
    return ofUnanswered(getAttemptOwnerId(command));
  }

  static String ofUnanswered(String id) {
    return EXPIRING + "unanswered:" + id;
  }

  static String ofAbandoned(String id) {
    return EXPIRING + "abandoned:" + id;
  }

  static String ofCanceled(String attemptId) {
    return EXPIRING + "canceled:" + attemptId;
  }

  static String ofUnchanged(String requestId) {
    return EXPIRING + "unchanged:" + requestId;
  }

  static String ofPush(String contentId, long residue) {
    return EXPIRING + "push:" + contentId + ":" + residue;
  }

  static String ofRefWatchers(String refName, String objectId) {
    return EXPIRING + "watchers:" + refName + ":" + objectId;
  }

  static String ofReviewWatchers(int number) {
    return EXPIRING + "watchers:" + number;
  }

  static String ofGeneration(long userId) {
    return "generation:" + userId;
  }
}
