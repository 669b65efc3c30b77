package dev.legate.server.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.jspecify.annotations.Nullable;

/** Expands the {@code $Format:...$} keywords of one archive. */
final class CommitFormatter {
  private static final String PREFIX = "Format:";

  /** Git copies a percent sign that starts none of these. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile(
          "%%|%(?<separator>[-+ ])?(?:(?<field>[HhTtPpdDsfbBn]|[ac][nelNELdDtiIs]|x\\p{XDigit}{2})"
              + "|\\(describe(?::(?<options>[^)%]*+))?\\)"
              + "|(?<unsupported>[CGNSegm]|[ac][rh]|[w<>|]{1,3}\\(|\\((?:trailers|decorate)))");

  private final Repository repository;
  private final RevCommit commit;
  private final Map<String, byte[]> valuesByField = new HashMap<>();
  private @Nullable Description description;
  private @Nullable Boolean hasMailmap;
  private boolean hasUnexpandedKeyword;

  /** Git expands only the first {@code %(describe)} of an archive, which is in {@code path}. */
  private record Description(String path, Optional<String> text) {}

  CommitFormatter(Repository repository, RevCommit commit) {
    this.repository = repository;
    this.commit = commit;
  }

  /** Returns an expander for one pass over the file {@code path}. */
  KeywordOutputStream.Expander newExpander(String path) {
    return new FileExpander(path);
  }

  boolean hasUnexpandedKeyword() {
    return hasUnexpandedKeyword;
  }

  private boolean isSupported(String keyword) throws IOException {
    Matcher placeholder = PLACEHOLDER.matcher(keyword);
    while (placeholder.find()) {
      String field = placeholder.group("field");
      if (placeholder.group("unsupported") != null
          || "-".equals(placeholder.group("separator"))
          || (field != null && CommitFields.usesMailmap(field) && hasMailmap())) {
        return false;
      }
    }
    return true;
  }

  private boolean hasMailmap() throws IOException {
    if (hasMailmap == null) {
      try (TreeWalk file = TreeWalk.forPath(repository, ".mailmap", commit.getTree())) {
        hasMailmap = file != null;
      }
    }
    return hasMailmap;
  }

  private byte[] getValue(String field) throws IOException {
    byte[] value = valuesByField.get(field);
    if (value == null) {
      value =
          field.startsWith("x")
              ? HexFormat.of().parseHex(field.substring(1))
              : new CommitFields(repository, commit).formatField(field).getBytes(UTF_8);
      valuesByField.put(field, value);
    }
    return value;
  }

  private final class FileExpander implements KeywordOutputStream.Expander {
    private final String path;
    private boolean hasDescribed;

    FileExpander(String path) {
      this.path = path;
    }

    @Override
    public boolean expandKeyword(String keyword, OutputStream output) throws IOException {
      if (!keyword.startsWith(PREFIX)) {
        return false;
      }
      if (!isSupported(keyword)) {
        hasUnexpandedKeyword = true;
        return false;
      }
      // Git's format ends at a NUL.
      String format = keyword.split("\0", 2)[0];
      byte[] bytes = format.getBytes(ISO_8859_1);
      int index = PREFIX.length();
      Matcher placeholder = PLACEHOLDER.matcher(format);
      for (; placeholder.find(); index = placeholder.end()) {
        output.write(bytes, index, placeholder.start() - index);
        byte[] value = expandPlaceholder(placeholder);
        String separator = placeholder.group("separator");
        if (separator != null && value.length > 0) {
          output.write(separator.equals("+") ? '\n' : ' ');
        }
        output.write(value);
      }
      output.write(bytes, index, bytes.length - index);
      return true;
    }

    private byte[] expandPlaceholder(Matcher placeholder) throws IOException {
      if (placeholder.group().equals("%%")) {
        return new byte[] {'%'};
      }
      String field = placeholder.group("field");
      if (field != null) {
        return getValue(field);
      }
      String options = Optional.ofNullable(placeholder.group("options")).orElse("");
      return describeOnce(new String(options.getBytes(ISO_8859_1), UTF_8))
          .map(text -> text.getBytes(UTF_8))
          .orElseGet(() -> placeholder.group().getBytes(ISO_8859_1));
    }

    private Optional<String> describeOnce(String options) throws IOException {
      if (description == null) {
        description =
            new Description(path, CommitDescriber.describeCommit(repository, commit, options));
      }
      boolean isFirst = !hasDescribed && description.path().equals(path);
      hasDescribed = true;
      return isFirst ? description.text() : Optional.empty();
    }
  }
}
