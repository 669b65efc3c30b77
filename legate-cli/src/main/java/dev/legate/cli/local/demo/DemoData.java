package dev.legate.cli.local.demo;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.google.common.io.Resources;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/** The content of {@code demo.yaml}. An omitted string, list or map is empty. */
record DemoData(String organization, List<User> users, List<Project> projects) {
  record User(String login, String name, boolean atReplica) {
    String email() {
      return login + "@example.com";
    }
  }

  record Project(String name, String description, List<Commit> history, List<Review> reviews) {}

  /** A commit that writes whole {@code files} and then applies {@code edits}. */
  record Commit(String author, String message, Map<String, String> files, List<Edit> edits) {}

  record Edit(String path, String replace, String with) {}

  /** A review of {@code branch}, or without one, a stack that is pushed to refs/for/main. */
  record Review(String branch, List<Commit> commits, List<String> reviewers, List<Event> events) {}

  /**
   * Something that {@code user} does to a review, or to the first review of a stack.
   *
   * @param parameters the body of the REST request
   * @param commits the content of a {@code PUSH}
   */
  record Event(Action action, String user, Map<String, Object> parameters, List<Commit> commits) {}

  enum Action {
    PUSH,
    COMMENT,
    COMMENT_ON_LINE,
    REPLY,
    VOTE,
    REPORT_STATUS,
    MERGE
  }

  static DemoData load() throws IOException {
    return new YAMLMapper()
        .setDefaultSetterInfo(JsonSetter.Value.forValueNulls(Nulls.AS_EMPTY))
        .readValue(
            Resources.toByteArray(Resources.getResource(DemoData.class, "demo.yaml")),
            DemoData.class);
  }
}
