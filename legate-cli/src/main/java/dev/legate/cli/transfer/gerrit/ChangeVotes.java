package dev.legate.cli.transfer.gerrit;

import static java.util.Objects.requireNonNull;

import dev.legate.server.transfer.SourceReview.User;
import dev.legate.server.transfer.SourceReview.Vote;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.util.RawParseUtils;

/** Collects the votes and the reviewers of one change from its updates, oldest first. */
final class ChangeVotes {
  private static final String CODE_REVIEW = "Code-Review";

  /**
   * Gerrit's default configuration blocks a submit with this value, and copies it to every patch
   * set.
   */
  private static final int VETO = -2;

  /** {@code [-]LABEL[=VALUE][, UUID][ NAME <ADDRESS>[,REAL_USER][:"TAG"]]}. */
  private static final Pattern LABEL =
      Pattern.compile(
          "(?<removal>-)?(?<label>[\\w-]+)(?:=(?<value>[+-]?\\d{1,4}))?(?:, \\S+)?"
              + "(?: (?<ident>[^<]*<[^>]*>).*)?");

  private record Key(int patchSet, User user, String label) {}

  private record Veto(int patchSet, String summaryKey) {}

  private final Function<PersonIdent, User> users;
  private final Map<Key, Integer> values = new LinkedHashMap<>();
  private final Map<User, Veto> vetoes = new HashMap<>();
  private final Set<User> reviewers = new LinkedHashSet<>();

  ChangeVotes(Function<PersonIdent, User> users) {
    this.users = users;
  }

  /** Returns the votes that {@code author} casts in {@code update}, by label. */
  Map<String, Integer> addUpdate(MetaCommit update, User author, String summaryKey) {
    int patchSet = ChangeHistory.getPatchSetNumber(update);
    Map<String, Integer> ownVotes = new LinkedHashMap<>();
    for (String footer : List.of("Copied-Label", "Label")) {
      for (String line : update.listValues(footer)) {
        Matcher vote = LABEL.matcher(line);
        if (!vote.matches() || (vote.group("removal") == null) == (vote.group("value") == null)) {
          throw update.createError("an invalid %s footer".formatted(footer));
        }
        String label = vote.group("label");
        User user = vote.group("ident") == null ? author : parseUser(update, vote.group("ident"));
        int value = vote.group("value") == null ? 0 : Integer.parseInt(vote.group("value"));
        // SUBM only records who submitted the change.
        if (label.equals("SUBM")) {
          continue;
        }
        values.put(new Key(patchSet, user, label), value);
        boolean cast = footer.equals("Label") && user.equals(author);
        if (cast) {
          ownVotes.put(label, value);
        }
        Veto veto = vetoes.get(user);
        if (!label.equalsIgnoreCase(CODE_REVIEW) || (veto != null && veto.patchSet() > patchSet)) {
          continue;
        }
        if (value > VETO) {
          vetoes.remove(user);
        } else if (cast) {
          vetoes.put(user, new Veto(patchSet, summaryKey));
        }
      }
    }
    update.listValues("Reviewer").forEach(ident -> reviewers.add(parseUser(update, ident)));
    update.listValues("CC").forEach(ident -> reviewers.remove(parseUser(update, ident)));
    for (String ident : update.listValues("Removed")) {
      User user = parseUser(update, ident);
      reviewers.remove(user);
      vetoes.remove(user);
      values.keySet().removeIf(key -> key.patchSet() == patchSet && key.user().equals(user));
    }
    return ownVotes;
  }

  static String formatVote(String label, int value) {
    return value == 0 ? "-" + label : String.format(Locale.ROOT, "%s%+d", label, value);
  }

  /** Other labels, such as Verified, neither approve nor request changes. */
  static int getScore(Map<String, Integer> votes) {
    return votes.getOrDefault(CODE_REVIEW, 0);
  }

  List<User> listReviewers() {
    return List.copyOf(reviewers);
  }

  List<Vote> listVotes() {
    List<Vote> votes = new ArrayList<>();
    values.forEach((key, value) -> {
      Veto veto = vetoes.get(key.user());
      boolean isVeto =
          veto != null
              && veto.patchSet() == key.patchSet()
              && key.label().equalsIgnoreCase(CODE_REVIEW);
      if (value != 0) {
        votes.add(
            new Vote(
                key.user(),
                key.patchSet(),
                formatVote(key.label(), value),
                value,
                isVeto ? requireNonNull(veto).summaryKey() : ""));
      }
    });
    return votes;
  }

  private User parseUser(MetaCommit update, String text) {
    PersonIdent ident = RawParseUtils.parsePersonIdent(text);
    if (ident == null) {
      throw update.createError("the invalid account " + text);
    }
    return users.apply(ident);
  }
}
