package dev.legate.cluster.backup;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import dev.legate.cluster.DurableFiles;
import dev.legate.cluster.proto.BackupManifest;
import dev.legate.cluster.proto.BackupManifest.Blob;
import dev.legate.core.FormatVersion;
import dev.legate.storage.io.CorruptDataException;
import dev.legate.storage.io.Disk;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;

/**
 * The backups of one site: a manifest for each, and the content that they share. A manifest is
 * written last and names everything that its backup needs, so no backup depends on another.
 */
public final class BackupDirectory {
  private static final String BLOB_DIRECTORY = "blobs";
  private static final String LOCK_FILE = "legate-backup.lock";

  /** The sequence number orders the backups, because a clock can be set back. */
  private static final Pattern MANIFEST_NAME = Pattern.compile("\\d{8}-\\w+\\.manifest");

  private static final DateTimeFormatter TIME_FORMAT =
      DateTimeFormatter.ofPattern("uuuuMMdd'T'HHmmssX", Locale.ROOT).withZone(ZoneOffset.UTC);

  private record StoredBackup(BackupManifest manifest, BlobStore blobs) implements Backup {
    @Override
    public boolean hasShard(int shardId) {
      return manifest.containsShards(shardId);
    }

    @Override
    public InputStream openSnapshot(int shardId) throws IOException {
      return StateChunks.join(blobs, manifest.getShardsOrThrow(shardId).getChunksList())
          .openStream();
    }
  }

  private final Path root;
  private final BlobStore blobs;

  public BackupDirectory(Path root) {
    this.root = root;
    blobs = new BlobStore(root.resolve(BLOB_DIRECTORY));
  }

  /** Creates the directory if necessary, and keeps other processes from changing it. */
  public Closeable lock() throws IOException {
    Path lockFile = root.resolve(LOCK_FILE);
    if (!Files.exists(lockFile)) {
      if (Files.isRegularFile(root) || !Disk.listUserFiles(root).isEmpty()) {
        throw new IOException(root + " is neither a backup directory nor an empty directory");
      }
      DurableFiles.createDirectories(root);
      // A backup holds every secret of the site.
      Files.setPosixFilePermissions(root, PosixFilePermissions.fromString("rwx------"));
    }
    FileChannel channel = FileChannel.open(lockFile, CREATE, WRITE);
    if (channel.tryLock() == null) {
      channel.close();
      throw new IOException("Another backup command is using " + root);
    }
    return channel;
  }

  /** Deletes all but the latest {@code keptCount} backups, and content that none of those needs. */
  public void deleteOldBackups(int keptCount) throws IOException {
    List<Path> files = listManifestFiles();
    int firstKeptIndex = Math.max(0, files.size() - keptCount);
    Set<String> neededHashes = new HashSet<>();
    for (Blob chunk : listChunks(files.subList(firstKeptIndex, files.size()))) {
      neededHashes.add(chunk.getSha256());
      // Without the chunk, no restore can use the files that only it names.
      if (verifyBlob(chunk)) {
        StateChunks.listFiles(blobs, chunk, _ -> {})
            .forEach(file -> neededHashes.add(file.getSha256()));
      }
    }
    for (Path file : files.subList(0, firstKeptIndex)) {
      Files.delete(file);
    }
    DurableFiles.syncDirectory(root);
    blobs.retainAll(neededHashes);
  }

  /**
   * Reads the content of all backups, and returns the hashes of what is missing or damaged,
   * including LFS objects that the site had lost. The next backup downloads what the site has.
   */
  public List<String> verifyBackups() throws IOException {
    var _ = getLatestManifestFile();
    Set<String> failedHashes = new LinkedHashSet<>();
    Set<Blob> files = new LinkedHashSet<>();
    for (Blob chunk : listChunks(listManifestFiles())) {
      if (verifyBlob(chunk)) {
        files.addAll(
            StateChunks.listFiles(blobs, chunk, lost -> failedHashes.add(lost.getSha256())));
      } else {
        failedHashes.add(chunk.getSha256());
      }
    }
    for (Blob file : files) {
      if (!verifyBlob(file)) {
        failedHashes.add(file.getSha256());
      }
    }
    return List.copyOf(failedHashes);
  }

  static boolean isManifestFile(Path path) {
    return MANIFEST_NAME.matcher(String.valueOf(path.getFileName())).matches();
  }

  static Backup openBackup(Path manifestFile) throws IOException {
    return new StoredBackup(
        readManifest(manifestFile), new BlobStore(manifestFile.resolveSibling(BLOB_DIRECTORY)));
  }

  Path root() {
    return root;
  }

  BlobStore blobs() {
    return blobs;
  }

  Path getLatestManifestFile() throws IOException {
    List<Path> files = listManifestFiles();
    if (files.isEmpty()) {
      throw new IOException(root + " has no complete backup");
    }
    return files.getLast();
  }

  Optional<BackupManifest> findLatestManifest() throws IOException {
    for (Path file : listManifestFiles().reversed()) {
      if (isIntactManifest(file)) {
        return Optional.of(readManifest(file));
      }
    }
    return Optional.empty();
  }

  void quarantineDamagedManifests() throws IOException {
    for (Path file : listManifestFiles()) {
      if (!isIntactManifest(file)) {
        DurableFiles.move(file, Path.of(file + ".damaged"));
      }
    }
  }

  /** Throws if the file cannot be read, which does not prove damage. */
  private static boolean isIntactManifest(Path file) throws IOException {
    byte[] content = Files.readAllBytes(file);
    try (InputStream input = new GZIPInputStream(new ByteArrayInputStream(content))) {
      input.transferTo(OutputStream.nullOutputStream());
      return true;
    } catch (IOException _) {
      return false;
    }
  }

  Path addManifest(BackupManifest manifest) throws IOException {
    List<Path> files = listManifestFiles();
    int sequence =
        files.isEmpty()
            ? 1
            : Integer.parseInt(files.getLast().getFileName().toString(), 0, 8, 10) + 1;
    String time = TIME_FORMAT.format(Instant.ofEpochMilli(manifest.getStartedAtMillis()));
    Path file = root.resolve(String.format(Locale.ROOT, "%08d-%s.manifest", sequence, time));
    writeMessage(file, manifest);
    return file;
  }

  static void writeMessage(Path file, Message message) throws IOException {
    ByteArrayOutputStream content = new ByteArrayOutputStream();
    // Compressed for the checksum.
    try (OutputStream output = new GZIPOutputStream(content)) {
      message.writeTo(output);
    }
    DurableFiles.write(file, content.toByteArray());
  }

  static <M> M readMessage(Path file, Parser<M> parser) throws IOException {
    try (InputStream stored = Files.newInputStream(file);
        InputStream input = new GZIPInputStream(stored)) {
      return parser.parseFrom(input);
    } catch (IOException e) {
      throw new IOException(file + " is not an intact Legate backup: " + e, e);
    }
  }

  private static BackupManifest readManifest(Path file) throws IOException {
    BackupManifest manifest = readMessage(file, BackupManifest.parser());
    FormatVersion.requireReadable(file.toString(), manifest.getFormatVersion());
    return manifest;
  }

  private static Set<Blob> listChunks(List<Path> manifestFiles) throws IOException {
    Set<Blob> chunks = new LinkedHashSet<>();
    for (Path file : manifestFiles) {
      readManifest(file)
          .getShardsMap()
          .values()
          .forEach(shard -> chunks.addAll(shard.getChunksList()));
    }
    return chunks;
  }

  private List<Path> listManifestFiles() throws IOException {
    return Disk.listDirectory(root).stream()
        .filter(BackupDirectory::isManifestFile)
        .sorted()
        .toList();
  }

  /** Returns whether the directory has {@code blob} intact, and sets a damaged file aside. */
  boolean verifyBlob(Blob blob) throws IOException {
    try {
      blobs.get(blob).copyTo(OutputStream.nullOutputStream());
      return true;
    } catch (NoSuchFileException e) {
      return false;
    } catch (CorruptDataException e) {
      blobs.quarantine(blob);
      return false;
    }
  }
}
