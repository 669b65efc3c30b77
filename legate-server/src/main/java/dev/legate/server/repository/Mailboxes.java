package dev.legate.server.repository;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.net.PercentEscaper;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.diff.CommitRange;
import dev.legate.server.diff.PatchWriter;
import dev.legate.server.review.RawCommit;
import java.io.IOException;
import java.io.OutputStream;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.revwalk.RevWalk;

/** Writes commits in the format of {@code git format-patch}. */
final class Mailboxes {
  private static final DateTimeFormatter DATE =
      DateTimeFormatter.ofPattern("EEE, d MMM yyyy HH:mm:ss xx", Locale.ENGLISH);
  private static final Pattern NEEDS_ENCODING = Pattern.compile("[^ -~]|=\\?");
  private static final Pattern NEEDS_QUOTES = Pattern.compile("[()<>\\[\\]:;@,.\"\\\\]");
  private static final PercentEscaper WORD_ESCAPER = new PercentEscaper("-/", false);

  /** A line at which {@code git am} would end the message and start a patch or another mail. */
  private static final Pattern DELIMITER =
      Pattern.compile(
          "^(?=---(?:\\s|$)|diff -|Index: |From .*\\d:\\d\\d:\\d\\d)",
          Pattern.MULTILINE | Pattern.UNIX_LINES);

  /** A start of the body that {@code git am} would take for a header. */
  private static final Pattern IN_BODY_HEADER =
      Pattern.compile("\\A\n*+(?=(?i:From|Subject|Date):|\\[PATCH]\\s)");

  private Mailboxes() {}

  /**
   * Writes the commits of {@code range}, parents first. Of several commits, omits empty ones, at
   * which {@code git am} would stop. A series cannot express a merge, and becomes one patch then.
   */
  static void writeCommits(
      ObjectReader reader,
      List<? extends ObjectId> commitIds,
      CommitRange range,
      OutputStream output)
      throws IOException {
    if (containsMerge(reader, commitIds)) {
      try (RevWalk walk = new RevWalk(reader)) {
        RevCommit head = walk.parseCommit(range.head());
        writeMail(
            reader,
            head,
            commitIds.size() == 1
                ? CommitInfo.from(head).subject()
                : "Squash %d commits".formatted(commitIds.size()),
            commitIds.size() == 1
                ? formatBody(CommitInfo.from(head))
                : "The commits %s..%s include a merge, which a series of patches cannot express."
                    .formatted(range.formatBaseId(), range.head().name()),
            range,
            output);
      }
      return;
    }
    for (ObjectId commitId : commitIds) {
      try (RevWalk walk = new RevWalk(reader)) {
        RevCommit commit = walk.parseCommit(commitId);
        if (commitIds.size() == 1 || hasOwnChanges(walk, commit)) {
          CommitInfo info = CommitInfo.from(commit);
          writeMail(
              reader,
              commit,
              info.subject(),
              formatBody(info),
              new CommitRange(info.firstParentId(), info.id()),
              output);
        }
      }
    }
  }

  private static boolean containsMerge(ObjectReader reader, List<? extends ObjectId> commitIds)
      throws IOException {
    for (ObjectId commitId : commitIds) {
      try (RevWalk walk = new RevWalk(reader)) {
        if (walk.parseCommit(commitId).getParentCount() > 1) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasOwnChanges(RevWalk walk, RevCommit commit) throws IOException {
    return commit.getParentCount() == 0
        || !walk.parseCommit(commit.getParent(0)).getTree().equals(commit.getTree());
  }

  /** The date in the first line is the constant by which Git recognizes its own mailboxes. */
  private static void writeMail(
      ObjectReader reader,
      RevCommit parsed,
      String subject,
      String body,
      CommitRange range,
      OutputStream output)
      throws IOException {
    CommitInfo commit = CommitInfo.from(parsed);
    String header =
        """
        From %s Mon Sep 17 00:00:00 2001
        From: %s <%s>
        Date: %s
        Subject: [PATCH] %s
        MIME-Version: 1.0
        Content-Type: text/plain; charset=UTF-8
        Content-Transfer-Encoding: 8bit

        %s
        ---
        """
            .formatted(
                commit.id().name(),
                formatName(commit.author().name()),
                commit.author().email(),
                DATE.format(commit.author().time().atOffset(new RawCommit(parsed).getAuthorZone())),
                encodeHeader(subject),
                body);
    output.write(header.getBytes(UTF_8));
    new PatchWriter(reader, output, /* forMail= */ true).writeRange(range);
    output.write('\n');
  }

  /** The format has no escapes, so a line that would be misread is indented by a space. */
  private static String formatBody(CommitInfo commit) {
    String body = RawCommit.trimBlankLines(commit.message().substring(commit.subject().length()));
    return DELIMITER.matcher(IN_BODY_HEADER.matcher(body).replaceFirst(" ")).replaceAll(" ");
  }

  private static String formatName(String name) {
    return NEEDS_QUOTES.matcher(name).find() && !NEEDS_ENCODING.matcher(name).find()
        ? '"' + name.replaceAll("[\"\\\\]", "\\\\$0") + '"'
        : encodeHeader(name);
  }

  /** Returns an encoded word of RFC 2047, unless {@code text} is plain. */
  private static String encodeHeader(String text) {
    return NEEDS_ENCODING.matcher(text).find()
        ? "=?UTF-8?q?" + WORD_ESCAPER.escape(text).replace('%', '=') + "?="
        : text;
  }
}
