package dev.legate.cli.transfer;

import com.google.common.base.Splitter;
import dev.legate.cli.CommandException;
import dev.legate.cli.client.RestClient;
import dev.legate.cli.transfer.host.GitProcess;
import dev.legate.core.ref.RefNames;
import dev.legate.storage.io.Disk;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.transport.PacketLineIn;

/**
 * The refs that a repository advertises.
 *
 * @param headId empty if HEAD is unborn
 * @param headTarget empty if HEAD is detached, or is unborn and its branch unknown
 */
record RemoteRefs(
    SortedMap<String, String> idsByName, Optional<String> headId, Optional<String> headTarget) {
  private static final String HEAD_CAPABILITY = "symref=HEAD:";

  /** Lists a source, as a clone by the operator would see it. */
  static RemoteRefs listSource(GitProcess git, String location) throws IOException {
    RemoteRefs refs = parse(git.runRemote("ls-remote", "--symref", "--", location));
    if (refs.headId.isPresent() || refs.hasPrefix(RefNames.BRANCH_PREFIX)) {
      return refs;
    }
    // Only a clone shows the name of an unborn HEAD.
    Path clone = Files.createTempDirectory(git.directory(), "unborn");
    try {
      git.runRemote(
          "clone",
          "--quiet",
          "--bare",
          "--no-local",
          "--no-tags",
          "--",
          location,
          clone.toString());
      return refs.withUnbornHead(git.inDirectory(clone).run("symbolic-ref", "HEAD").strip());
    } finally {
      Disk.deleteRecursively(clone);
    }
  }

  static RemoteRefs listLocal(GitProcess git) {
    return parse(git.run("ls-remote", "--symref", "."));
  }

  /** Lists a project without Git, whose {@code url.*.insteadOf} could select another repository. */
  static RemoteRefs listProject(RestClient api, String url) throws IOException {
    StringBuilder listing = new StringBuilder();
    try (InputStream input =
        api.openStream(api.newRequest(url + "/info/refs?service=git-upload-pack").build())) {
      var packets = new PacketLineIn(input);
      packets.readStrings().forEach(_ -> {});
      for (String line : packets.readStrings()) {
        List<String> words = Splitter.on(' ').splitToList(line.replace('\0', ' '));
        listing.append(words.get(0)).append('\t').append(words.get(1)).append('\n');
        words.stream()
            .skip(2)
            .filter(word -> word.startsWith(HEAD_CAPABILITY))
            .forEach(word ->
                listing.append(
                    "ref: %s\tHEAD\n".formatted(word.substring(HEAD_CAPABILITY.length()))));
      }
    }
    return parse(listing.toString());
  }

  boolean hasPrefix(String prefix) {
    return !idsByName.subMap(prefix, prefix + Character.MAX_VALUE).isEmpty();
  }

  boolean hasNoteDbRefs() {
    return idsByName.keySet().stream()
        .anyMatch(name -> name.startsWith(RefNames.CHANGES_PREFIX) && name.endsWith("/meta"));
  }

  RemoteRefs withUnbornHead(String target) {
    return new RemoteRefs(idsByName, Optional.empty(), Optional.of(target));
  }

  RemoteRefs withHeadOf(RemoteRefs other) {
    return new RemoteRefs(
        idsByName,
        other.headTarget.map(name -> idsByName.get(name)).or(other::headId),
        other.headTarget);
  }

  /** Parses the output of {@code git ls-remote --symref}. */
  static RemoteRefs parse(String listing) {
    SortedMap<String, String> idsByName = new TreeMap<>();
    Optional<String> headId = Optional.empty();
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
      } else if (name.equals(Constants.HEAD)) {
        headId = Optional.of(value);
      } else if (name.startsWith(Constants.R_REFS) && !name.endsWith("^{}")) {
        idsByName.put(name, value);
      }
    }
    return new RemoteRefs(idsByName, headId, headTarget);
  }
}
