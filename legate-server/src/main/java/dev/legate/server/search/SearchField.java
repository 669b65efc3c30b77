package dev.legate.server.search;

import com.google.common.base.Splitter;
import java.util.Arrays;
import java.util.Optional;

/** What a search term matches. */
enum SearchField {
  /** Words of the title, the description, the branch and the comments. */
  TEXT(""),
  STATE("is state status type"),
  AUTHOR("author owner"),
  REVIEWER("reviewer assignee"),
  /** A reviewer who has not voted since they were last asked. */
  REQUESTED_REVIEWER("review-requested"),
  ATTENTION("attention"),
  COMMENTER("commenter reviewed-by"),
  LABEL("label"),
  TARGET("target base branch"),
  SOURCE("source head"),
  TOPIC("topic"),
  NUMBER("number"),
  CHANGE_ID("change"),
  COMMIT("commit"),
  PROJECT("project repo"),
  PROJECT_OWNER("org user");

  private final String qualifiers;

  SearchField(String qualifiers) {
    this.qualifiers = qualifiers;
  }

  static Optional<SearchField> findByQualifier(String qualifier) {
    return Arrays.stream(values())
        .filter(field ->
            Splitter.on(' ').splitToStream(field.qualifiers).anyMatch(qualifier::equalsIgnoreCase))
        .findFirst();
  }

  boolean namesUser() {
    return this == AUTHOR
        || this == REVIEWER
        || this == REQUESTED_REVIEWER
        || this == ATTENTION
        || this == COMMENTER;
  }

  /** Project names can change, so they are matched against the catalog instead of the index. */
  boolean namesProject() {
    return this == PROJECT || this == PROJECT_OWNER;
  }
}
