package dev.legate.cli.transfer;

import com.google.common.base.Splitter;
import dev.legate.cli.CommandException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.Constants;

/** The refs that a repository advertises. */
record RemoteRefs(SortedMap<String, String> idsByName, Optional<String> headTarget) {
  static RemoteRefs list(GitProcess git, String location) {
    return parse(git.run("ls-remote", "--symref", "--", location));
  }

  static RemoteRefs parse(String listing) {
    SortedMap<String, String> idsByName = new TreeMap<>();
    Optional<String> headTarget = Optional.empty();
    for (String line : listing.lines().toList()) {
      List<String> fields = Splitter.on('\t').splitToList(line);
      String value = fields.getFirst();
      String name = fields.getLast();
      if (value.startsWith("ref: ")) {
        headTarget =
            name.equals(Constants.HEAD)
                ? Optional.of(value.substring("ref: ".length()))
                : headTarget;
      } else if (value.length() != Constants.OBJECT_ID_STRING_LENGTH) {
        throw new CommandException(
            "the repository uses SHA-256 object IDs, and Legate stores only SHA-1 repositories");
      } else if (name.startsWith(Constants.R_REFS) && !name.endsWith("^{}")) {
        idsByName.put(name, value);
      }
    }
    return new RemoteRefs(idsByName, headTarget);
  }
}
