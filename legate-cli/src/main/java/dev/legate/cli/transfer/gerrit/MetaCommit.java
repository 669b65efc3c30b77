package dev.legate.cli.transfer.gerrit;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.legate.cli.transfer.host.BadReviewException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.revwalk.RevCommit;

/**
 * One update of a change: a commit of its {@code meta} ref.
 *
 * @param author empty if the server made the update
 * @param message what users see; it lies between the subject and the footers
 * @param footers by their keys in lower case
 */
record MetaCommit(
    String id,
    Optional<PersonIdent> author,
    Instant time,
    String message,
    ListMultimap<String, String> footers) {
  private static final Pattern FOOTER = Pattern.compile("([A-Za-z0-9-]+): *(.*)", Pattern.DOTALL);

  /** Returns the history of {@code tipId}, oldest first. */
  static List<MetaCommit> listHistory(Map<String, byte[]> commitsById, String tipId) {
    List<MetaCommit> history = new ArrayList<>();
    String id = tipId;
    while (true) {
      byte[] raw = commitsById.get(id);
      if (raw == null) {
        throw new BadReviewException("the meta ref points to %s, which is no commit".formatted(id));
      }
      RevCommit commit = RevCommit.parse(raw);
      history.add(parse(id, commit));
      if (commit.getParentCount() == 0) {
        return history.reversed();
      }
      id = commit.getParent(0).name();
    }
  }

  List<String> listValues(String key) {
    return footers.get(key.toLowerCase(Locale.ROOT));
  }

  Optional<String> findValue(String key) {
    List<String> values = listValues(key);
    if (values.size() > 1) {
      throw createError("several %s footers".formatted(key));
    }
    return values.stream().findFirst();
  }

  BadReviewException createError(String problem) {
    return new BadReviewException("the meta commit %s has %s".formatted(id, problem));
  }

  private static MetaCommit parse(String id, RevCommit commit) {
    PersonIdent author = commit.getAuthorIdent();
    PersonIdent committer = commit.getCommitterIdent();
    if (author == null || committer == null) {
      throw new BadReviewException("the meta commit %s has no author or committer".formatted(id));
    }
    // Only the last paragraph has footers, so a user's message cannot forge any.
    String text = CharMatcher.is('\n').trimTrailingFrom(commit.getFullMessage());
    int subjectEnd = text.indexOf("\n\n");
    int messageEnd = text.lastIndexOf("\n\n");
    ListMultimap<String, String> footers = ArrayListMultimap.create();
    for (String line : Splitter.on('\n').split(messageEnd < 0 ? "" : text.substring(messageEnd))) {
      Matcher footer = FOOTER.matcher(line);
      if (footer.matches()) {
        footers.put(footer.group(1).toLowerCase(Locale.ROOT), footer.group(2).strip());
      }
    }
    boolean byServer =
        author.getName().equals(committer.getName())
            && author.getEmailAddress().equals(committer.getEmailAddress())
            && GerritAccounts.findId(author).isEmpty();
    return new MetaCommit(
        id,
        byServer ? Optional.empty() : Optional.of(author),
        committer.getWhenAsInstant(),
        subjectEnd < messageEnd ? text.substring(subjectEnd, messageEnd).strip() : "",
        footers);
  }
}
