package dev.legate.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectLoader;
import org.eclipse.jgit.lib.Repository;

/** The {@code .mailmap} of the default branch, which is the one that a bare clone uses. */
final class Mailmap {
  private static final int MAX_BYTES = 1 << 20;
  private static final CharMatcher BLANK = CharMatcher.anyOf(" \t\r");
  private static final Pattern ENTRY =
      Pattern.compile(
          "(?!#)(?<name>[^<]*+)<(?<email>[^>]++)>(?:(?<oldName>[^<]*+)<(?<oldEmail>[^>]*+)>)?");

  /** In a replacement, an empty part keeps the commit's. */
  record Identity(String name, String email) {
    private Identity replaceParts(Identity replacement) {
      return new Identity(
          replacement.name.isEmpty() ? name : replacement.name,
          replacement.email.isEmpty() ? email : replacement.email);
    }
  }

  private final Iterable<String> lines;

  private Mailmap(Iterable<String> lines) {
    this.lines = lines;
  }

  /** Returns empty if the file exceeds {@code MAX_BYTES}. */
  static Optional<Mailmap> readMailmap(Repository repository) throws IOException {
    ObjectId blobId = repository.resolve(Constants.HEAD + ":.mailmap");
    if (blobId == null || !repository.getObjectDatabase().has(blobId)) {
      return Optional.of(new Mailmap(List.of()));
    }
    ObjectLoader blob = repository.open(blobId);
    if (blob.getType() != Constants.OBJ_BLOB || blob.getSize() > MAX_BYTES) {
      return Optional.empty();
    }
    String text = new String(blob.getCachedBytes(MAX_BYTES), UTF_8);
    return Optional.of(new Mailmap(Splitter.on('\n').split(text)));
  }

  /** The last entry for both the name and the address overrides all entries for the address. */
  Identity mapIdentity(Identity identity) {
    Identity byEmail = identity;
    Optional<Identity> byName = Optional.empty();
    for (String line : lines) {
      Matcher entry = ENTRY.matcher(line);
      if (!entry.lookingAt()) {
        continue;
      }
      boolean replacesEmail = entry.group("oldEmail") != null;
      String oldEmail = entry.group(replacesEmail ? "oldEmail" : "email");
      if (!Ascii.equalsIgnoreCase(oldEmail, identity.email())) {
        continue;
      }
      String oldName = replacesEmail ? BLANK.trimFrom(entry.group("oldName")) : "";
      var replacement =
          new Identity(
              BLANK.trimFrom(entry.group("name")), replacesEmail ? entry.group("email") : "");
      if (oldName.isEmpty()) {
        byEmail = byEmail.replaceParts(replacement);
      } else if (Ascii.equalsIgnoreCase(oldName, identity.name())) {
        byName = Optional.of(identity.replaceParts(replacement));
      }
    }
    return byName.orElse(byEmail);
  }
}
