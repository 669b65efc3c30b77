package dev.legate.cli.transfer.gerrit;

import com.google.common.base.Splitter;
import com.google.common.collect.Comparators;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ref.RefNames;
import dev.legate.server.transfer.SourceReview;
import dev.legate.server.transfer.SourceReview.Comment;
import dev.legate.server.transfer.SourceReview.Event;
import dev.legate.server.transfer.SourceReview.Revision;
import dev.legate.server.transfer.SourceReview.State;
import dev.legate.server.transfer.SourceReview.User;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.PersonIdent;

/** Converts one Gerrit change to a {@link SourceReview}. Its patch sets keep their numbers. */
final class ChangeConverter {
  private static final Pattern ACCOUNT_TEMPLATE = Pattern.compile("<GERRIT_ACCOUNT_(\\d+)>");

  /** The event of the revision says the same. */
  private static final Pattern PLAIN_UPLOAD = Pattern.compile("Uploaded patch set \\d+\\.");

  private final ChangeHistory history;
  private final GerritAccounts accounts;
  private final Map<String, User> usersById = new HashMap<>();
  private final ChangeVotes votes = new ChangeVotes(this::getUser);
  private final List<Event> events = new ArrayList<>();
  private final List<Comment> messages = new ArrayList<>();
  private State state = State.OPEN;

  ChangeConverter(ChangeHistory history, GerritAccounts accounts) {
    this.history = history;
    this.accounts = accounts;
  }

  /** {@code description} is the body of the current patch set's message. */
  SourceReview convertChange(int number, String version, String description, NoteComments notes) {
    history.getUpdates().forEach(this::getAuthor);
    Multiset<Instant> times = HashMultiset.create();
    for (MetaCommit update : history.getUpdates()) {
      // Deleting a message rewrites the history, so a commit's ID is no key.
      addUpdate(update, update.time() + "/" + times.add(update.time(), 1));
    }
    MetaCommit first = history.getUpdates().getFirst();
    List<Revision> revisions = listRevisions();
    return new SourceReview(
        number,
        version,
        /* url= */ "",
        state,
        history.isSet("Work-in-progress"),
        history.getLastValue("Subject"),
        description,
        getAuthor(first),
        RefNames.shortenBranch(history.getLastValue("Branch")),
        /* source= */ "",
        /* fromFork= */ false,
        history.findLastValue("Topic").orElse(""),
        history.getLastValue("Change-id"),
        revisions.getLast().commit(),
        first.time(),
        history.getUpdates().stream().map(MetaCommit::time).reduce(first.time(), Comparators::max),
        Splitter.on(',')
            .omitEmptyStrings()
            .splitToList(history.findLastValue("Hashtags").orElse("")),
        votes.listReviewers(),
        revisions,
        events,
        listComments(notes),
        votes.listVotes());
  }

  private void addUpdate(MetaCommit update, String key) {
    int patchSet = ChangeHistory.getPatchSetNumber(update);
    User author = getAuthor(update);
    State next = update.findValue("Status").map(text -> parseState(update, text)).orElse(state);
    if (next != state) {
      events.add(
          new Event(
              next, author, update.time(), Math.min(patchSet, history.getPatchSets().lastKey())));
      state = next;
    }
    // Gerrit hides whatever belongs to a deleted patch set.
    if (!history.getPatchSets().containsKey(patchSet)) {
      return;
    }
    Map<String, Integer> ownVotes = votes.addUpdate(update, author, key);
    String body =
        PLAIN_UPLOAD.matcher(update.message()).matches() ? "" : expandAccounts(update.message());
    if (body.isEmpty()) {
      body =
          ownVotes.entrySet().stream()
              .map(vote -> ChangeVotes.formatVote(vote.getKey(), vote.getValue()))
              .collect(Collectors.joining(" "));
    }
    if (!body.isEmpty()) {
      boolean isSummary =
          !ownVotes.isEmpty() || body.matches("(?s)Patch Set \\d+:(?! Patch Set).*");
      Integer score = isSummary ? Integer.valueOf(ChangeVotes.getScore(ownVotes)) : null;
      messages.add(new Comment(key, author, update.time(), null, body, patchSet, score, null));
    }
  }

  private List<Comment> listComments(NoteComments notes) {
    Map<List<?>, String> keysByPublication = new HashMap<>();
    messages.forEach(message ->
        keysByPublication.put(List.of(message.author(), message.createdAt()), message.key()));
    return Stream.concat(
            messages.stream(),
            notes
                .listComments(
                    this::getUser,
                    (author, time) -> keysByPublication.getOrDefault(List.of(author, time), ""))
                .stream()
                .filter(comment -> history.getPatchSets().containsKey(comment.revision())))
        .toList();
  }

  private List<Revision> listRevisions() {
    List<Revision> revisions = new ArrayList<>();
    history
        .getPatchSets()
        .forEach((number, patchSet) -> {
          User uploader = getAuthor(patchSet.update());
          while (revisions.size() < number - 1) {
            revisions.add(new Revision("", "", uploader, patchSet.update().time()));
          }
          revisions.add(new Revision(patchSet.commitId(), "", uploader, patchSet.update().time()));
        });
    // A direct push of an earlier patch set makes that one current again.
    ChangeHistory.PatchSet current = history.getCurrentPatchSet();
    if (!current.commitId().equals(revisions.getLast().commit())) {
      revisions.add(
          new Revision(
              current.commitId(),
              "",
              getAuthor(current.update()),
              revisions.getLast().createdAt()));
    }
    return revisions;
  }

  private static State parseState(MetaCommit update, String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "new", "draft" -> State.OPEN;
      case "abandoned" -> State.CLOSED;
      case "merged" -> State.MERGED;
      default -> throw update.createError("the unknown status " + text);
    };
  }

  private String expandAccounts(String message) {
    return ACCOUNT_TEMPLATE
        .matcher(message)
        .replaceAll(match -> {
          User user = getUser(match.group(1));
          return Matcher.quoteReplacement(user.login().isEmpty() ? user.name() : user.login());
        });
  }

  @CanIgnoreReturnValue
  private User getAuthor(MetaCommit update) {
    return update.author().map(this::getUser).orElse(GerritAccounts.SERVER);
  }

  /** An account keeps its first name within a change, because the name identifies its votes. */
  private User getUser(PersonIdent ident) {
    return usersById.computeIfAbsent(
        GerritAccounts.findId(ident).orElse(ident.getEmailAddress()), _ -> accounts.getUser(ident));
  }

  private User getUser(String id) {
    return usersById.computeIfAbsent(id, _ -> accounts.getUser(id, ""));
  }
}
