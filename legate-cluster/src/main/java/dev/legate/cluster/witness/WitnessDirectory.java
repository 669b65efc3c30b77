package dev.legate.cluster.witness;

import com.google.common.io.MoreFiles;
import dev.legate.cluster.DurableFiles;
import dev.legate.cluster.proto.ShardPositions;
import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * One site's files in a witness, which all of its nodes share.
 *
 * <pre>
 * SITE/incarnation-N/                 ordinal N is taken
 * SITE/incarnation-N/admitted         all lower ordinals are sealed
 * SITE/incarnation-N/NODE.positions   the entries that NODE has seen committed
 * SITE/key-ID                         a key with which the site has encrypted secrets
 * </pre>
 *
 * <p>No method creates the witness itself, because a missing one may be an unmounted file system.
 */
public final class WitnessDirectory {
  private static final String INCARNATION_PREFIX = "incarnation-";
  private static final Pattern INCARNATION_NAME =
      Pattern.compile(INCARNATION_PREFIX + "(\\d{1,9})");
  private static final String ADMITTED_FILE = "admitted";
  private static final String POSITIONS_SUFFIX = ".positions";

  private final Path witness;
  private final Path root;

  public WitnessDirectory(Path witness, String site) {
    this.witness = witness;
    root = witness.resolve(site);
  }

  /** Throws unless the witness is a directory in which this process can create files. */
  public void requireWritable() throws IOException {
    if (!Files.isDirectory(witness) || !Files.isWritable(witness)) {
      throw new IOException(
          "cluster.witnessDirectory=%s is not a writable directory".formatted(witness));
    }
  }

  /** Returns whether the witness has any file of this site. */
  public boolean isInitialized() {
    return Files.isDirectory(root);
  }

  /** Marks {@code ordinal} as taken, also in a witness that is new to this site. */
  public void initialize(int ordinal) throws IOException {
    requireWritable();
    DurableFiles.createDirectories(resolveIncarnation(ordinal));
  }

  /** Returns an ordinal above {@code above} and above all that any earlier call has returned. */
  int allocateOrdinal(int above, boolean mayBeNew) throws IOException {
    if (!mayBeNew && !isInitialized()) {
      throw new IOException(
          "it has no files of this site; mount it, or run `legate site confirm-disks` at this site if it is lost");
    }
    initialize(above);
    for (int ordinal = Collections.max(listOrdinals()) + 1; ; ordinal++) {
      try {
        Files.createDirectory(resolveIncarnation(ordinal));
        DurableFiles.syncDirectory(root);
        return ordinal;
      } catch (FileAlreadyExistsException _) {
        // A concurrent call has taken this ordinal.
      }
    }
  }

  void sealBelow(int ordinal) throws IOException {
    Path directory = resolveIncarnation(ordinal);
    try {
      Files.createFile(directory.resolve(ADMITTED_FILE));
    } catch (FileAlreadyExistsException _) {
      // The earlier call may have failed before it synced the directory.
    }
    DurableFiles.syncDirectory(directory);
  }

  /** Returns the highest ordinal that has sealed the lower ones, or 0. */
  int readAdmittedOrdinal() throws IOException {
    for (int ordinal : listOrdinals().stream().sorted(Comparator.reverseOrder()).toList()) {
      Path directory = resolveIncarnation(ordinal);
      // Files.exists takes an I/O error for absence, and NFS caches a failed lookup.
      if (MoreFiles.listFiles(directory).contains(directory.resolve(ADMITTED_FILE))) {
        return ordinal;
      }
    }
    return 0;
  }

  void writePositions(int ordinal, String node, ShardPositions positions) throws IOException {
    DurableFiles.write(
        resolveIncarnation(ordinal).resolve(node + POSITIONS_SUFFIX), positions.toByteArray());
  }

  /** Returns the positions that the nodes of the incarnation have written, by node name. */
  Map<String, ShardPositions> readPositions(int ordinal) throws IOException {
    Map<String, ShardPositions> positionsByNode = new HashMap<>();
    for (Path file : MoreFiles.listFiles(resolveIncarnation(ordinal))) {
      if (file.toString().endsWith(POSITIONS_SUFFIX)) {
        positionsByNode.put(
            MoreFiles.getNameWithoutExtension(file),
            ShardPositions.parseFrom(Files.readAllBytes(file)));
      }
    }
    return positionsByNode;
  }

  void writeKey(String keyId, byte[] key) throws IOException {
    if (!Files.exists(resolveKey(keyId))) {
      DurableFiles.write(resolveKey(keyId), key);
    }
  }

  byte[] readKey(String keyId) throws IOException {
    return Files.readAllBytes(resolveKey(keyId));
  }

  /** Returns a message that names the witness and the cause of {@code failure}. */
  String describeFailure(Throwable failure) {
    return failure instanceof NoSuchFileException missing
        ? "the witness %s lacks %s".formatted(witness, missing.getFile())
        : "the witness %s is unavailable (%s)".formatted(witness, failure);
  }

  private List<Integer> listOrdinals() throws IOException {
    return MoreFiles.listFiles(root).stream()
        .map(path -> INCARNATION_NAME.matcher(path.getFileName().toString()))
        .filter(Matcher::matches)
        .map(matcher -> Integer.valueOf(matcher.group(1)))
        .toList();
  }

  private Path resolveIncarnation(int ordinal) {
    return root.resolve(INCARNATION_PREFIX + ordinal);
  }

  private Path resolveKey(String keyId) {
    return root.resolve("key-" + keyId);
  }
}
