package dev.legate.server.review;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import java.nio.charset.Charset;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.PersonIdent;
import org.eclipse.jgit.revwalk.RevCommit;

/**
 * The bytes of a commit, from which new commits are derived. Parsing and rebuilding it with JGit
 * would re-encode its author and message, drop its other headers, and fail on an extreme date.
 */
public final class RawCommit {
  private static final Splitter HEADERS = Splitter.onPattern("\n(?! )").omitEmptyStrings();
  private static final Pattern REPLACED_HEADER =
      Pattern.compile("(tree|parent|author|committer|gpgsig|gpgsig-sha256) ");
  private static final Pattern ZONE = Pattern.compile(" ([+-](?:0\\d|1[0-7])[0-5]\\d)$");

  // Each byte is one character. A header includes its continuation lines.
  private final List<String> headers;
  private final String message;

  /** The body of {@code commit} must be parsed. */
  public RawCommit(RevCommit commit) {
    List<String> parts =
        Splitter.on("\n\n").limit(2).splitToList(new String(commit.getRawBuffer(), ISO_8859_1));
    headers = HEADERS.splitToList(parts.getFirst());
    message = parts.size() == 1 ? "" : parts.getLast();
  }

  /** Removes the blank lines around a part of a message, but not its first line's indentation. */
  public static String trimBlankLines(String text) {
    int firstVisibleIndex = text.length() - text.stripLeading().length();
    return text.substring(text.lastIndexOf('\n', firstVisibleIndex) + 1).stripTrailing();
  }

  /** Returns UTC if the author's offset is invalid. */
  public ZoneOffset getAuthorZone() {
    return findHeader("author")
        .flatMap(author -> ZONE.matcher(author).results().findFirst())
        .map(zone -> ZoneOffset.of(zone.group(1)))
        .orElse(ZoneOffset.UTC);
  }

  /** Returns a commit with the same author, message and other headers, but with no signature. */
  public byte[] formatCopy(
      ObjectId treeId, List<? extends ObjectId> parentIds, PersonIdent committer) {
    Charset charset = getCharset();
    PersonIdent encodable =
        charset.newEncoder().canEncode(committer.getName())
            ? committer
            : new PersonIdent(
                committer.getEmailAddress(),
                committer.getEmailAddress(),
                committer.getWhenAsInstant(),
                committer.getZoneId());
    String committerLine = encodeText(encodable.toExternalString(), charset);
    List<String> newHeaders = new ArrayList<>();
    newHeaders.add("author " + findHeader("author").orElse(committerLine));
    newHeaders.add("committer " + committerLine);
    headers.stream()
        .filter(header -> !REPLACED_HEADER.matcher(header).lookingAt())
        .forEach(newHeaders::add);
    return formatCommit(treeId, parentIds, newHeaders, message);
  }

  /** Returns a commit in UTF-8 that has only the author of this one. */
  public byte[] formatWithMessage(
      ObjectId treeId, ObjectId parentId, PersonIdent committer, String newMessage) {
    Charset charset = getCharset();
    String committerLine = encodeText(committer.toExternalString(), UTF_8);
    String authorLine =
        findHeader("author")
            .map(line ->
                charset.equals(UTF_8)
                    ? line
                    : encodeText(new String(line.getBytes(ISO_8859_1), charset), UTF_8))
            .orElse(committerLine);
    return formatCommit(
        treeId,
        List.of(parentId),
        List.of("author " + authorLine, "committer " + committerLine),
        encodeText(newMessage, UTF_8));
  }

  private Charset getCharset() {
    return findHeader("encoding")
        .map(name -> Charset.forName(name, UTF_8))
        // Git parses headers as ASCII, whatever the commit declares.
        .filter(charset -> charset.canEncode() && encodeText("<a>", charset).equals("<a>"))
        .orElse(UTF_8);
  }

  private Optional<String> findHeader(String name) {
    return headers.stream()
        .filter(header -> header.startsWith(name + " "))
        .findFirst()
        .map(header -> header.substring(name.length() + 1));
  }

  private static byte[] formatCommit(
      ObjectId treeId, List<? extends ObjectId> parentIds, List<String> headers, String message) {
    List<String> lines = new ArrayList<>();
    lines.add("tree " + treeId.name());
    parentIds.forEach(parentId -> lines.add("parent " + parentId.name()));
    lines.addAll(headers);
    return (String.join("\n", lines) + "\n\n" + message).getBytes(ISO_8859_1);
  }

  private static String encodeText(String text, Charset charset) {
    return new String(text.getBytes(charset), ISO_8859_1);
  }
}
