package dev.legate.cli.transfer;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.legate.cli.CommandException;
import dev.legate.cli.transfer.gerrit.GerritReviews;
import dev.legate.cli.transfer.gerrit.HiddenChanges;
import dev.legate.cli.transfer.gerrit.ProjectConfig;
import dev.legate.cli.transfer.host.GitProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/**
 * What only a source's objects show. It follows from the refs alone, so a saved summary lets a
 * later import check the project without a clone.
 *
 * @param lastMentionedNumber the highest issue or review number in a message, or 0
 * @param changeTargets the refs that Gerrit's changes have targeted, which may have been deleted
 */
record HistorySummary(
    String refsDigest,
    List<LfsPointer> lfsPointers,
    int lastMentionedNumber,
    HiddenChanges hiddenChanges,
    @Nullable ProjectConfig gerritConfig,
    Set<String> changeTargets) {
  record LfsPointer(String oid, long size) {}

  private static final JsonMapper JSON = new JsonMapper();

  /** A saved summary with other fields has another digest. */
  private static final int FORMAT_VERSION = 3;

  private static final int OBJECTS_PER_READ = 10_000;
  private static final int MAX_LFS_POINTER_BYTES = 1024;

  /** Matches one entry in the output of {@code git cat-file --batch}. */
  private static final Pattern LFS_POINTER =
      Pattern.compile(
          " blob \\d+\n\\s*version https?://(?:(?:git-lfs|hawser)\\.github\\.com/spec/v1|git-media\\.io/v/2)\\s+"
              + "(?:ext-.+\\s+)*oid sha256:([0-9a-f]{64})\\s+size (\\d{1,18})\\s+(?=[0-9a-f]{40} blob |\\z)");

  /** Without a keyword, six digits are more likely a color. */
  private static final Pattern MENTION =
      Pattern.compile(
          "(?i)(?:\\b(?:fix\\w*|close\\w*|resolve\\w*|issue|request|see):? #(?=\\d{1,7}\\b)"
              + "|(?<![\\w&])#(?=\\d{1,5}\\b))([1-9]\\d*)");

  /** Reads the history of all refs of the repository. */
  static HistorySummary compute(
      GitProcess git,
      String refsDigest,
      HiddenChanges hiddenChanges,
      Optional<ProjectConfig> config) {
    return new HistorySummary(
        refsDigest,
        listLfsPointers(git),
        findLastMentionedNumber(git),
        hiddenChanges,
        config.orElse(null),
        GerritReviews.listTargetRefs(git));
  }

  /** Returns the summary in {@code file}, if it has {@code refsDigest}. */
  static Optional<HistorySummary> load(Path file, String refsDigest) throws IOException {
    try {
      return Files.exists(file)
          ? Optional.of(JSON.readValue(file.toFile(), HistorySummary.class))
              .filter(summary -> summary.refsDigest().equals(refsDigest))
          : Optional.empty();
    } catch (JsonProcessingException _) {
      // An import was interrupted while it saved the file.
      return Optional.empty();
    }
  }

  void save(Path file) throws IOException {
    JSON.writeValue(file.toFile(), this);
  }

  /** Returns the LFS objects that the refs reach. Their attributes need not be committed. */
  static List<LfsPointer> listLfsPointers(GitProcess git) {
    String ids =
        git.run(
            "rev-list",
            "--all",
            "--objects",
            "--no-object-names",
            "--missing=print",
            "--filter-provided-objects",
            "--filter=object:type=blob",
            "--filter=blob:limit=" + MAX_LFS_POINTER_BYTES);
    Optional<String> missingId = ids.lines().filter(line -> line.startsWith("?")).findFirst();
    if (missingId.isPresent()) {
      throw new CommandException(
          "the source lacks the object %s; it is a partial clone, or damaged"
              .formatted(missingId.get().substring(1)));
    }
    return ids.lines()
        .gather(Gatherers.windowFixed(OBJECTS_PER_READ))
        .flatMap(batch -> LFS_POINTER.matcher(readObjects(git, batch)).results())
        .map(match -> new LfsPointer(match.group(1), Long.parseLong(match.group(2))))
        .filter(pointer -> pointer.size() > 0)
        .distinct()
        .toList();
  }

  static int findLastMentionedNumber(String messages) {
    return messages
        .lines()
        .filter(line -> line.contains("#"))
        .flatMap(line -> MENTION.matcher(line).results())
        .mapToInt(match -> Integer.parseInt(match.group(1)))
        .max()
        .orElse(0);
  }

  private static int findLastMentionedNumber(GitProcess git) {
    return git.run(
            "rev-list",
            "--all",
            "--objects",
            "--no-object-names",
            "--filter=tree:0",
            "--filter-provided-objects")
        .lines()
        .gather(Gatherers.windowFixed(OBJECTS_PER_READ))
        .mapToInt(batch -> findLastMentionedNumber(readObjects(git, batch)))
        .max()
        .orElse(0);
  }

  private static String readObjects(GitProcess git, List<String> ids) {
    return git.run(List.of("cat-file", "--batch"), String.join("\n", ids));
  }

  /** Covers the options that decide which of the refs a summary reads. */
  static String computeDigest(RemoteRefs source, ImportOptions options) {
    Hasher hasher =
        Hashing.sha256()
            .newHasher()
            .putInt(FORMAT_VERSION)
            .putBoolean(options.keepHostRefs())
            .putBoolean(options.privateChanges() == ImportOptions.PrivateChanges.PUBLISH);
    source.idsByName().forEach((name, id) -> hasher.putString(id + name + '\n', UTF_8));
    return hasher.hash().toString();
  }
}
