package dev.legate.server.archive;

import static java.util.stream.Collectors.joining;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.legate.server.archive.Mailmap.Identity;
import dev.legate.server.browse.CommitInfo.Signature;
import java.io.IOException;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Locale;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.lib.Ref;
import org.eclipse.jgit.lib.RefDatabase;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.util.RawParseUtils;

/** The values of the placeholders of {@code git log --format} for one commit. */
record CommitFields(Repository repository, RevCommit commit, UnaryOperator<Identity> mapIdentity) {
  private static final CharMatcher BLANK = CharMatcher.anyOf(" \t\r");

  static boolean usesMailmap(String field) {
    return List.of("aN", "aE", "aL", "cN", "cE", "cL").contains(field);
  }

  /** {@code field} is a placeholder without its percent sign. */
  String formatField(String field) throws IOException {
    byte[] raw = commit.getRawBuffer();
    return switch (field.charAt(0)) {
      case 'H' -> commit.name();
      case 'h' -> abbreviateIds(commit);
      case 'T' -> commit.getTree().name();
      case 't' -> abbreviateIds(commit.getTree());
      case 'P' -> Arrays.stream(commit.getParents()).map(ObjectId::name).collect(joining(" "));
      case 'p' -> abbreviateIds(commit.getParents());
      case 'a' -> formatSignature(RawParseUtils.author(raw, 0), field.charAt(1));
      case 'c' -> formatSignature(RawParseUtils.committer(raw, 0), field.charAt(1));
      case 'D' -> formatRefNames("", "");
      case 'd' -> formatRefNames(" (", ")");
      case 's' -> streamSubjectLines().map(BLANK::trimTrailingFrom).collect(joining(" "));
      case 'f' -> formatFileName(streamSubjectLines().findFirst().orElse(""));
      case 'b' ->
          streamMessageLines()
              .skip(streamSubjectLines().count())
              .dropWhile(BLANK::matchesAllOf)
              .collect(joining("\n"));
      case 'B' -> commit.getFullMessage();
      case 'n' -> "\n";
      case 'e' -> Strings.nullToEmpty(commit.getEncodingName());
      case 'm' -> ">";
      // An archive has no colors and no reflog.
      case 'C', 'g' -> "";
      default -> throw new IllegalArgumentException("unknown field " + field);
    };
  }

  private String abbreviateIds(ObjectId... ids) throws IOException {
    List<String> abbreviations = new ArrayList<>();
    try (ObjectReader reader = repository.newObjectReader()) {
      for (ObjectId id : ids) {
        abbreviations.add(reader.abbreviate(id).name());
      }
    }
    return String.join(" ", abbreviations);
  }

  private Stream<String> streamMessageLines() {
    return Splitter.on('\n').splitToStream(commit.getFullMessage()).dropWhile(BLANK::matchesAllOf);
  }

  private Stream<String> streamSubjectLines() {
    return streamMessageLines().takeWhile(line -> !BLANK.matchesAllOf(line));
  }

  private static String formatFileName(String subject) {
    String name = subject.replaceAll("[^\\w.]+", "-").replaceAll("\\.+", ".");
    return CharMatcher.anyOf(".-").trimTrailingFrom(CharMatcher.is('-').trimLeadingFrom(name));
  }

  private String formatSignature(int nameIndex, char part) {
    Signature signature = Signature.parse(commit.getRawBuffer(), nameIndex);
    Identity stored = new Identity(signature.name(), signature.email());
    Identity identity = Character.isUpperCase(part) ? mapIdentity.apply(stored) : stored;
    return switch (part) {
      case 'n', 'N' -> identity.name();
      case 'e', 'E' -> identity.email();
      case 'l', 'L' -> identity.email().replaceFirst("@.*", "");
      case 't' -> Long.toString(signature.time().getEpochSecond());
      default ->
          DateTimeFormatter.ofPattern(getDatePattern(part), Locale.US)
              .format(signature.time().atZone(parseZone(nameIndex)));
    };
  }

  private static String getDatePattern(char part) {
    return switch (part) {
      case 'd' -> "EEE MMM d HH:mm:ss uuuu xx";
      case 'D' -> "EEE, d MMM uuuu HH:mm:ss xx";
      case 'i' -> "uuuu-MM-dd HH:mm:ss xx";
      case 'I' -> "uuuu-MM-dd'T'HH:mm:ssxxx";
      case 's' -> "uuuu-MM-dd";
      default -> throw new IllegalArgumentException("unknown date format " + part);
    };
  }

  private ZoneId parseZone(int nameIndex) {
    try {
      PersonIdent ident =
          nameIndex < 0 ? null : RawParseUtils.parsePersonIdent(commit.getRawBuffer(), nameIndex);
      return ident == null ? ZoneOffset.UTC : ident.getZoneId();
    } catch (DateTimeException _) {
      return ZoneOffset.UTC;
    }
  }

  /** Lists HEAD first, and then tags and branches in descending order, as Git does. */
  private String formatRefNames(String prefix, String suffix) throws IOException {
    RefDatabase refs = repository.getRefDatabase();
    Deque<String> names = new ArrayDeque<>();
    for (Ref ref : refs.getRefsByPrefix(Constants.R_HEADS, Constants.R_TAGS)) {
      if (commit.equals(ref.getObjectId()) || commit.equals(refs.peel(ref).getPeeledObjectId())) {
        String label = ref.getName().startsWith(Constants.R_TAGS) ? "tag: " : "";
        names.addFirst(label + Repository.shortenRefName(ref.getName()));
      }
    }
    String defaultBranch = repository.getBranch();
    if (names.remove(defaultBranch)) {
      names.addFirst("HEAD -> " + defaultBranch);
    }
    return names.isEmpty() ? "" : prefix + String.join(", ", names) + suffix;
  }
}
