package dev.legate.server.archive;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import dev.legate.core.RefusedException;
import dev.legate.server.archive.Mailmap.Identity;
import dev.legate.server.archive.TextLayout.Wrapping;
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
import org.jspecify.annotations.Nullable;

/** Expands the {@code $Format:...$} keywords of one archive. */
final class CommitFormatter {
  private static final String PREFIX = "Format:";

  private static final String FIELD =
      "[HhTtPpdDsfbBnem]|[ac][nelNELdDtiIs]|g[dDsnNeE]|x\\p{XDigit}{2}";
  private static final String COLOR = "C(?:red|green|blue|reset|\\((?!always,)[^)%]*+\\))";
  private static final String PADDING =
      "(?<alignment><|><?)\\((?<padWidth>\\d{1,3})(?:,(?<truncation>[lm]?trunc))?\\)";
  private static final String WRAPPING =
      "w\\((?<wrapWidth>\\d{0,4})(?:,(?<firstIndent>\\d{0,2})(?:,(?<laterIndent>\\d{0,2}))?)?\\)";

  /** Git copies a percent sign that starts none of these, and drops one with only a separator. */
  private static final Pattern PLACEHOLDER =
      Pattern.compile(
          "%%|%"
              + WRAPPING
              + ("|(?:%" + PADDING + "(?=%(?:" + FIELD + ")))?")
              + ("%(?<separator>[-+ ])?(?:(?<field>" + FIELD + "|" + COLOR + ")")
              + "|(?<describe>\\(describe(?::(?<options>[^)%]*+))?\\))"
              + "|(?<unsupported>[CG]|[ac][rh]|[w<>|]{1,3}\\(|\\((?:trailers|decorate))"
              + "|(?<=[-+ ]))");

  private final Repository repository;
  private final RevCommit commit;
  private final Map<String, byte[]> valuesByField = new HashMap<>();
  private @Nullable Description description;
  private Optional<Mailmap> mailmap = Optional.empty();
  private boolean hasReadMailmap;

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

  private boolean isSupported(String keyword) throws IOException {
    Matcher placeholder = PLACEHOLDER.matcher(keyword);
    while (placeholder.find()) {
      String field = placeholder.group("field");
      if (placeholder.group("unsupported") != null
          || (field != null && CommitFields.usesMailmap(field) && findMailmap().isEmpty())) {
        return false;
      }
    }
    return true;
  }

  private Optional<Mailmap> findMailmap() throws IOException {
    if (!hasReadMailmap) {
      mailmap = Mailmap.readMailmap(repository);
      hasReadMailmap = true;
    }
    return mailmap;
  }

  private Identity mapIdentity(Identity identity) {
    return mailmap.map(entries -> entries.mapIdentity(identity)).orElse(identity);
  }

  private static boolean needsBuffer(String format) {
    return PLACEHOLDER
        .matcher(format)
        .results()
        .anyMatch(placeholder ->
            placeholder.group("wrapWidth") != null
                || placeholder.group("alignment") != null
                || "-".equals(placeholder.group("separator")));
  }

  private static int parseNumber(Matcher placeholder, String group) {
    return Integer.parseInt("0" + Strings.nullToEmpty(placeholder.group(group)));
  }

  private byte[] getValue(String field) throws IOException {
    byte[] value = valuesByField.get(field);
    if (value == null) {
      value =
          field.startsWith("x")
              ? HexFormat.of().parseHex(field.substring(1))
              : new CommitFields(repository, commit, this::mapIdentity)
                  .formatField(field)
                  .getBytes(UTF_8);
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
        throw createRefusal(keyword);
      }
      // Git's format ends at a NUL.
      String format = keyword.split("\0", 2)[0];
      FormatBuffer buffer = new FormatBuffer();
      expandFormat(format, needsBuffer(format) ? buffer : output, buffer);
      output.write(buffer.finishExpansion().orElseThrow(() -> createRefusal(keyword)));
      return true;
    }

    @Override
    public void checkTruncatedKeyword(String start) {
      if (start.startsWith(PREFIX)) {
        throw FileConverter.createRefusal(path, "a $Format:...$ above 64 KiB");
      }
    }

    private RefusedException createRefusal(String keyword) {
      return FileConverter.createRefusal(
          path, "$" + new String(keyword.getBytes(ISO_8859_1), UTF_8) + "$");
    }

    /** {@code output} is {@code buffer} if {@code format} needs one. */
    private void expandFormat(String format, OutputStream output, FormatBuffer buffer)
        throws IOException {
      byte[] bytes = format.getBytes(ISO_8859_1);
      int index = PREFIX.length();
      Matcher placeholder = PLACEHOLDER.matcher(format);
      for (; placeholder.find(); index = placeholder.end()) {
        output.write(bytes, index, placeholder.start() - index);
        if (placeholder.group("wrapWidth") == null) {
          writeValue(placeholder, output, buffer);
        } else {
          buffer.setWrapping(
              new Wrapping(
                  parseNumber(placeholder, "wrapWidth"),
                  parseNumber(placeholder, "firstIndent"),
                  parseNumber(placeholder, "laterIndent")));
        }
      }
      output.write(bytes, index, bytes.length - index);
    }

    private void writeValue(Matcher placeholder, OutputStream output, FormatBuffer buffer)
        throws IOException {
      byte[] value = expandPlaceholder(placeholder);
      if (placeholder.group("alignment") != null) {
        value =
            buffer.padValue(
                value,
                placeholder.group("alignment"),
                parseNumber(placeholder, "padWidth"),
                Strings.nullToEmpty(placeholder.group("truncation")));
      }
      String separator = placeholder.group("separator");
      if ("-".equals(separator)) {
        if (value.length == 0) {
          buffer.removeTrailingNewlines();
        }
      } else if (separator != null && value.length > 0) {
        output.write(separator.equals("+") ? '\n' : ' ');
      }
      output.write(value);
    }

    private byte[] expandPlaceholder(Matcher placeholder) throws IOException {
      if (placeholder.group().equals("%%")) {
        return new byte[] {'%'};
      }
      String field = placeholder.group("field");
      if (field != null) {
        return getValue(field);
      }
      if (placeholder.group("describe") == null) {
        return new byte[0];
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
