package dev.legate.cluster.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.legate.cluster.DurableFiles;
import dev.legate.cluster.proto.CommittedEntry;
import dev.legate.cluster.proto.GroupMembers;
import dev.legate.cluster.proto.LineageOrigin;
import dev.legate.cluster.proto.MemberStatus;
import dev.legate.cluster.proto.RaftEntry;
import dev.legate.storage.LogPosition;
import dev.legate.storage.io.Disk;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The files of one group's member: its log, its ballot, its lineage, and a marker that its log has
 * been complete. Creation and deletion are atomic.
 */
public final class GroupDirectory {
  /** The lineage of a metadata shard that has never been restored. */
  public static final long FIRST_LINEAGE = 1;

  private static final Logger logger = LoggerFactory.getLogger(GroupDirectory.class);
  private static final Pattern NAME = Pattern.compile("shard-(\\d+)");
  private static final Pattern LINEAGE_DIRECTORY_NAME =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");

  /** Lineages that begin at one position get different terms, so that their entries never match. */
  private static final long MAX_FIRST_TERM_OFFSET = 1L << 31;

  private static final String MEMBERS_FILE = "initial-members";
  private static final String TERM_FILE = "raft-meta";
  private static final String MEMBERSHIP_FILE = TERM_FILE + ".conf";
  private static final String ORIGIN_FILE = "lineage-origin";
  private static final String LOST_MEMBERS_FILE = "lost-members";
  private static final String HISTORY_MARKER = "has-history";

  private final int groupId;
  private final Path parent;
  private final Path root;
  private final Path temporary;

  public GroupDirectory(Path dataDirectory, int groupId) {
    this.groupId = groupId;
    parent = resolveParent(dataDirectory);
    root = parent.resolve("shard-" + groupId);
    temporary = parent.resolve("shard-" + groupId + ".tmp");
  }

  /** Returns the directory that contains those of all groups. */
  public static Path resolveParent(Path dataDirectory) {
    return dataDirectory.toAbsolutePath().resolve("raft");
  }

  public static List<Integer> listGroupIds(Path dataDirectory) throws IOException {
    Path parent = resolveParent(dataDirectory);
    if (Files.notExists(parent)) {
      return List.of();
    }
    return MoreFiles.listFiles(parent).stream()
        .map(path -> NAME.matcher(path.getFileName().toString()))
        .filter(Matcher::matches)
        .map(matcher -> Integer.valueOf(matcher.group(1)))
        .toList();
  }

  public static long generateLineage() {
    return new SecureRandom().nextLong(FIRST_LINEAGE + 1, Long.MAX_VALUE);
  }

  public boolean exists() {
    // Unlike Files.exists, this does not mistake an I/O error for absence.
    return !Files.notExists(root);
  }

  /** Creates a founding member of an empty group. */
  public void createFounder(long lineage, List<String> members) throws IOException {
    create(lineage, members, LogPosition.NONE.term(), true, LineageOrigin.getDefaultInstance());
  }

  /** Returns the entries after {@code applied}, committed or not, without changing any file. */
  public List<CommittedEntry> readEntriesAfter(LogPosition applied) throws IOException {
    LogSegments segments =
        new LogSegments(resolveLogDirectory(root, readLineage()), this::clearHistory);
    return segments.readEntriesAfter(applied).stream().map(RaftLog::toCommittedEntry).toList();
  }

  /** Returns the status of a closed member that has the membership {@code stored}, if any. */
  public MemberStatus.Builder readStatus(LogPosition lastEntry, GroupMembers stored)
      throws IOException {
    Membership membership =
        stored.getMembersCount() == 0 ? readMembership() : Membership.decode(stored);
    return MemberStatus.newBuilder()
        .setLineage(readLineage())
        .setOrigin(readOrigin())
        .setHasHistory(hasHistory())
        .setLastTerm(lastEntry.term())
        .setLastIndex(lastEntry.index())
        .addAllMembers(membership.members())
        .addAllOldMembers(membership.oldMembers());
  }

  /** Creates a restored member, which {@link #needsLineage}. */
  public void createRestored(long backupId, LogPosition position) throws IOException {
    long nonce = generateLineage();
    LineageOrigin origin = LineageOrigin.newBuilder().setBackupId(backupId).setNonce(nonce).build();
    create(nonce, List.of(), position.term(), true, origin);
  }

  /** Returns whether the member was restored, and has yet to complete {@link LineageAgreement}. */
  boolean needsLineage() throws IOException {
    return readOrigin().getNonce() == readLineage();
  }

  /** Gives the member that was restored at {@code position} the lineage of {@code nonces}. */
  void assignLineage(List<Long> nonces, LogPosition position) throws IOException {
    Hasher hasher = Hashing.sha256().newHasher();
    nonces.forEach(hasher::putLong);
    long lineage = Math.max(FIRST_LINEAGE + 1, hasher.hash().asLong() >>> 1);
    writeOrigin(readOrigin().toBuilder().clearAgreedNonces().addAllAgreedNonces(nonces).build());
    switchLineage(lineage, position);
  }

  private void switchLineage(long lineage, LogPosition position) throws IOException {
    writeBallot(new Ballot(computeFirstTerm(position, lineage), ""));
    DurableFiles.move(
        resolveLineageDirectory(root, readLineage()), resolveLineageDirectory(root, lineage));
  }

  /**
   * Makes the member continue from an imported snapshot. An existing member keeps its history,
   * because a snapshot supersedes only entries that it covers or that were never committed.
   */
  public void continueFromSnapshot(long lineage, LogPosition position) throws IOException {
    if (exists()) {
      // After a loss of the database, the log could no longer correct these lists.
      Files.deleteIfExists(resolveLogFile(MEMBERSHIP_FILE));
      writeMembers(root, List.of());
    } else {
      create(lineage, List.of(), position.term(), false, LineageOrigin.getDefaultInstance());
    }
  }

  public void delete() throws IOException {
    Disk.deleteRecursively(temporary);
    if (exists()) {
      DurableFiles.move(root, temporary);
      Disk.deleteRecursively(temporary);
    }
  }

  /** Passes every entry after the applied one to {@code applier}, committed or not. */
  public void applyWholeLog(LogApplier applier) throws IOException {
    if (exists()) {
      LogSegments segments = prepareLog(applier.getAppliedPosition());
      segments.discardDamaged(applier.getAppliedPosition());
      segments.applyAll(applier);
    }
  }

  /** Returns the log's segments, and the small files beside them. */
  public List<Path> listLogFiles() throws IOException {
    return exists() ? Disk.listDirectory(resolveLogDirectory(root, readLineage())) : List.of();
  }

  /** Returns the segments that a repair has set aside. */
  public List<Path> listDiscardedFiles() throws IOException {
    return exists()
        ? Disk.listDirectory(
            resolveLineageDirectory(root, readLineage()).resolve(LogSegments.DISCARDED_DIRECTORY))
        : List.of();
  }

  /** Repairs what a crash left behind, and returns the log. */
  LogSegments prepareLog(LogPosition applied) throws IOException {
    LogSegments segments =
        new LogSegments(resolveLogDirectory(root, readLineage()), this::clearHistory);
    segments.prepare(applied);
    return segments;
  }

  int groupId() {
    return groupId;
  }

  /** {@link RecoveryGuard} makes up for a file that is missing or damaged. */
  Ballot readBallot() throws IOException {
    Properties properties = new Properties();
    try {
      properties.load(new ByteArrayInputStream(readLogFile(TERM_FILE)));
      return new Ballot(
          Long.parseLong(properties.getProperty("term", "0")),
          properties.getProperty("votedFor", ""));
    } catch (IllegalArgumentException e) {
      logger.warn("Ignoring the damaged file {}", resolveLogFile(TERM_FILE), e);
      return new Ballot(0, "");
    }
  }

  void writeBallot(Ballot ballot) throws IOException {
    writeBallot(resolveLogFile(TERM_FILE), ballot);
  }

  private static void writeBallot(Path file, Ballot ballot) throws IOException {
    DurableFiles.write(
        file,
        ("term=" + ballot.term() + "\nvotedFor=" + ballot.candidate() + "\n").getBytes(UTF_8));
  }

  /** Returns the founders, or the last membership that a release before format 5 applied. */
  Membership readMembership() throws IOException {
    RaftEntry stored = RaftEntry.parseFrom(readLogFile(MEMBERSHIP_FILE));
    return stored.hasMembership()
        ? Membership.decode(stored.getMembership())
        : new Membership(readInitialMembers(), List.of());
  }

  /** Reads the name of the log's directory. */
  public long readLineage() throws IOException {
    return MoreFiles.listFiles(root).stream()
        .map(path -> path.getFileName().toString())
        .filter(LINEAGE_DIRECTORY_NAME.asMatchPredicate())
        .map(name -> UUID.fromString(name).getMostSignificantBits())
        .findAny()
        .orElseThrow(() -> new IOException(root + " has no log directory"));
  }

  /** A damaged file reads as a missing one, so that it does not keep the member from opening. */
  LineageOrigin readOrigin() throws IOException {
    try {
      return LineageOrigin.parseFrom(Files.readAllBytes(root.resolve(ORIGIN_FILE)));
    } catch (NoSuchFileException | InvalidProtocolBufferException _) {
      return LineageOrigin.getDefaultInstance();
    }
  }

  void writeOrigin(LineageOrigin origin) throws IOException {
    DurableFiles.write(root.resolve(ORIGIN_FILE), origin.toByteArray());
  }

  public List<String> readInitialMembers() throws IOException {
    return Files.readAllLines(root.resolve(MEMBERS_FILE));
  }

  /** Tells the next recovery to treat {@code nodes} as having answered with empty disks. */
  public void writeLostMembers(Set<String> nodes) throws IOException {
    DurableFiles.write(root.resolve(LOST_MEMBERS_FILE), String.join("\n", nodes).getBytes(UTF_8));
  }

  Set<String> readLostMembers() throws IOException {
    Path file = root.resolve(LOST_MEMBERS_FILE);
    return Files.exists(file) ? Set.copyOf(Files.readAllLines(file)) : Set.of();
  }

  public boolean hasHistory() {
    return Files.exists(root.resolve(HISTORY_MARKER));
  }

  void markRecovered() throws IOException {
    Files.deleteIfExists(root.resolve(LOST_MEMBERS_FILE));
    DurableFiles.write(root.resolve(HISTORY_MARKER), new byte[0]);
  }

  private static void writeMembers(Path base, List<String> members) throws IOException {
    DurableFiles.write(base.resolve(MEMBERS_FILE), String.join("\n", members).getBytes(UTF_8));
  }

  /** Returns no bytes if the file is missing. */
  private byte[] readLogFile(String name) throws IOException {
    Path file = resolveLogFile(name);
    return Files.notExists(file) ? new byte[0] : Files.readAllBytes(file);
  }

  private Path resolveLogFile(String name) throws IOException {
    return resolveLogDirectory(root, readLineage()).resolve(name);
  }

  private void clearHistory() throws IOException {
    Files.deleteIfExists(root.resolve(HISTORY_MARKER));
    DurableFiles.syncDirectory(root);
  }

  private Path resolveLogDirectory(Path base, long lineage) {
    return resolveLineageDirectory(base, lineage).resolve("current");
  }

  private Path resolveLineageDirectory(Path base, long lineage) {
    return base.resolve(new UUID(lineage, groupId).toString());
  }

  private static long computeFirstTerm(LogPosition position, long lineage) {
    return position.term() + lineage % MAX_FIRST_TERM_OFFSET;
  }

  private void create(
      long lineage, List<String> members, long term, boolean hasHistory, LineageOrigin origin)
      throws IOException {
    DurableFiles.createDirectories(parent);
    delete();
    Path logDirectory = resolveLogDirectory(temporary, lineage);
    DurableFiles.createDirectories(logDirectory);
    writeBallot(logDirectory.resolve(TERM_FILE), new Ballot(term, ""));
    writeMembers(temporary, members);
    DurableFiles.write(temporary.resolve(ORIGIN_FILE), origin.toByteArray());
    if (hasHistory) {
      DurableFiles.write(temporary.resolve(HISTORY_MARKER), new byte[0]);
    }
    DurableFiles.move(temporary, root);
  }
}
