package dev.legate.cli.transfer.gerrit;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.base.CharMatcher;
import dev.legate.cli.transfer.host.BadReviewException;
import dev.legate.server.transfer.SourceReview.Comment;
import dev.legate.server.transfer.SourceReview.Inline;
import dev.legate.server.transfer.SourceReview.User;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SequencedSet;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Reads the inline comments of a change from the notes of its {@code meta} ref. */
final class NoteComments {
  private static final JsonMapper JSON = new JsonMapper();

  /** Gerrit wrote this form, in the server's time zone, until early 2017. */
  private static final DateTimeFormatter LEGACY_TIME =
      DateTimeFormatter.ofPattern("MMM d, yyyy[,] h:mm:ss a", Locale.US).withZone(ZoneOffset.UTC);

  private final Map<String, JsonNode> commentsByUuid = new LinkedHashMap<>();

  void addNote(String path, byte[] note) {
    try {
      for (JsonNode comment : JSON.readTree(note).path("comments")) {
        commentsByUuid.put(comment.requiredAt("/key/uuid").asText(), comment);
      }
    } catch (IOException | IllegalArgumentException e) {
      throw new BadReviewException("the note %s is not a JSON list of comments".formatted(path), e);
    }
  }

  /** {@code findSummary} returns the key of the message that a user published at a time. */
  List<Comment> listComments(
      Function<String, User> users, BiFunction<User, Instant, String> findSummary) {
    List<Comment> comments = new ArrayList<>();
    // A reply follows its parent, also within one second.
    Comparator<String> byDepth = Comparator.comparingInt(uuid -> listAncestry(uuid).size());
    for (String uuid : commentsByUuid.keySet().stream().sorted(byDepth).toList()) {
      JsonNode json = requireNonNull(commentsByUuid.get(uuid));
      try {
        User author = users.apply(json.requiredAt("/author/id").asText());
        Instant time = parseTime(json.required("writtenOn").asText());
        int line = json.path("range").path("endLine").asInt(json.path("lineNbr").asInt());
        comments.add(
            new Comment(
                uuid,
                author,
                time,
                null,
                json.path("message").asText(),
                json.requiredAt("/key/patchSetId").asInt(),
                null,
                new Inline(
                    listAncestry(uuid).getLast(),
                    findSummary.apply(author, time),
                    json.requiredAt("/key/filename").asText(),
                    json.path("side").asInt(1) <= 0,
                    json.path("range").path("startLine").asInt(line),
                    line,
                    !json.path("unresolved").asBoolean())));
      } catch (IllegalArgumentException | DateTimeException e) {
        throw new BadReviewException(
            "the comment %s is malformed: %s".formatted(uuid, e.getMessage()), e);
      }
    }
    return comments;
  }

  /**
   * Returns {@code uuid} and the comments that it answers. A reply to a lost one starts a thread.
   */
  private SequencedSet<String> listAncestry(String uuid) {
    SequencedSet<String> uuids = new LinkedHashSet<>();
    String next = uuid;
    while (commentsByUuid.containsKey(next) && uuids.add(next)) {
      next = requireNonNull(commentsByUuid.get(next)).path("parentUuid").asText();
    }
    return uuids;
  }

  private static Instant parseTime(String text) {
    return text.matches("\\d.*")
        ? Instant.parse(text)
        : LEGACY_TIME.parse(CharMatcher.whitespace().replaceFrom(text, ' '), Instant::from);
  }
}
