package dev.legate.server.repository;

import static dev.legate.server.repository.RepositoryRequest.PATH;
import static dev.legate.server.repository.RepositoryRequest.READ;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import dev.legate.server.archive.FileConverter;
import dev.legate.server.archive.FileConverter.Content;
import dev.legate.server.browse.CommitInfo;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Routes;
import dev.legate.server.merge.threeway.ExportFilter;
import dev.legate.storage.pack.PurgedIds;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.zip.GZIPOutputStream;
import org.apache.commons.compress.archivers.ArchiveEntry;
import org.apache.commons.compress.archivers.ArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarArchiveEntry;
import org.apache.commons.compress.archivers.tar.TarArchiveOutputStream;
import org.apache.commons.compress.archivers.tar.TarConstants;
import org.apache.commons.compress.archivers.zip.UnixStat;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveOutputStream;
import org.apache.commons.compress.archivers.zip.ZipEncoding;
import org.eclipse.jgit.errors.CorruptObjectException;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectChecker;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.revwalk.RevCommit;
import org.eclipse.jgit.treewalk.CanonicalTreeParser;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.jspecify.annotations.Nullable;

/** Streams the files of a commit as a tarball or a ZIP file. */
final class ArchiveRoutes {
  /** Trees can share subtrees, so a few objects can stand for any number of paths. */
  private static final int MAX_ENTRY_COUNT = 1_000_000;

  /** The heap that an entry takes until the ZIP file's central directory is written. */
  private static final int ZIP_ENTRY_BYTES = 600;

  private static final int MAX_PATH_BYTES = 4096;
  private static final long MAX_TIME_SECONDS = 0xffff_ffffL;

  /** {@code content} is null for a directory. */
  private record Entry(String path, int mode, Instant time, @Nullable Content content) {}

  private interface EntryWriter {
    void writeEntry(Entry entry) throws IOException;
  }

  /** Truncates long names itself, because the library needs time quadratic in their length. */
  private static final class TarHeader extends TarArchiveEntry {
    TarHeader(String path, byte type) {
      super(path, type);
    }

    @Override
    public void writeEntryHeader(byte[] buffer, ZipEncoding encoding, boolean starMode)
        throws IOException {
      String path = getName();
      // The preceding PAX header has the whole names.
      setName(Ascii.truncate(path, NAMELEN, ""));
      setLinkName(Ascii.truncate(getLinkName(), NAMELEN, ""));
      super.writeEntryHeader(buffer, encoding, starMode);
      setName(path);
    }
  }

  private ArchiveRoutes() {}

  static void register(Routes routes, RepositoryRequest.Opener opener) {
    for (String suffix : List.of("", "/<ref>")) {
      routes.get(PATH + "/tarball" + suffix, READ, opener.wrap(ArchiveRoutes::sendTarball));
      routes.get(PATH + "/zipball" + suffix, READ, opener.wrap(ArchiveRoutes::sendZipball));
    }
  }

  private static void sendTarball(RepositoryRequest request) throws IOException {
    RevCommit commit = resolveCommit(request);
    checkLimits(request, commit, _ -> {});
    startResponse(request, commit, "application/x-gzip", ".tar.gz");
    var tar =
        new TarArchiveOutputStream(
            new GZIPOutputStream(request.context().openBinaryResponse()), UTF_8.name());
    tar.setLongFileMode(TarArchiveOutputStream.LONGFILE_POSIX);
    tar.setBigNumberMode(TarArchiveOutputStream.BIGNUMBER_POSIX);
    writeEntries(
        request,
        commit,
        entry -> {
          Content content = entry.content();
          TarArchiveEntry header;
          if (content != null
              && FileMode.SYMLINK.equals(entry.mode())
              && content.getSize() <= MAX_PATH_BYTES) {
            header = new TarHeader(entry.path(), TarConstants.LF_SYMLINK);
            var target = new ByteArrayOutputStream();
            content.copyTo(target);
            header.setLinkName(target.toString(UTF_8));
            content = null;
          } else {
            header =
                new TarHeader(
                    entry.path(), content == null ? TarConstants.LF_DIR : TarConstants.LF_NORMAL);
            header.setSize(content == null ? 0 : content.getSize());
          }
          header.setMode(entry.mode() & UnixStat.PERM_MASK);
          header.setModTime(FileTime.from(entry.time()));
          putEntry(tar, header, content);
        });
    // Closing after a failure would make a partial archive look complete.
    tar.close();
  }

  private static void sendZipball(RepositoryRequest request) throws IOException {
    RevCommit commit = resolveCommit(request);
    LongAdder directoryBytes = new LongAdder();
    checkLimits(
        request, commit, pathLength -> directoryBytes.add(ZIP_ENTRY_BYTES + 2L * pathLength));
    request.context().task().newReservation().add(directoryBytes.sum());
    startResponse(request, commit, "application/zip", ".zip");
    var zip = new ZipArchiveOutputStream(request.context().openBinaryResponse());
    writeEntries(
        request,
        commit,
        entry -> {
          var header = new ZipArchiveEntry(entry.path());
          header.setUnixMode(entry.mode());
          header.setTime(FileTime.from(entry.time()));
          header.setSize(entry.content() == null ? 0 : entry.content().getSize());
          putEntry(zip, header, entry.content());
        });
    zip.close();
  }

  private static RevCommit resolveCommit(RepositoryRequest request) throws IOException {
    String revision = request.context().http().pathParamMap().getOrDefault("ref", Constants.HEAD);
    return request.repository().parseCommit(request.resolveCommit(revision).id());
  }

  /** Walks the tree before the response begins, so that a refusal reaches the client. */
  private static void checkLimits(
      RepositoryRequest request, RevCommit commit, IntConsumer pathLengthVisitor)
      throws IOException {
    request.context().task().getWorkingSet().assumeStreaming();
    try (TreeWalk walk = new TreeWalk(request.repository())) {
      walk.addTree(commit.getTree());
      for (int entryCount = 0; walk.next(); entryCount++) {
        if (entryCount == MAX_ENTRY_COUNT || walk.getPathLength() > MAX_PATH_BYTES) {
          throw HttpError.invalid(
              "An archive has at most %d paths of at most %d bytes"
                  .formatted(MAX_ENTRY_COUNT, MAX_PATH_BYTES));
        }
        requireSafeName(walk);
        pathLengthVisitor.accept(walk.getPathLength());
        if (walk.isSubtree()) {
          walk.enterSubtree();
        }
      }
    }
  }

  /** An administrator can allow a tree with such a name. Like Git, archives never have one. */
  private static void requireSafeName(TreeWalk walk) {
    try {
      new ObjectChecker()
          .checkPathSegment(
              walk.getRawPath(),
              walk.getTree(0, CanonicalTreeParser.class).getNameOffset(),
              walk.getPathLength());
    } catch (CorruptObjectException e) {
      throw HttpError.invalid(
          "%s cannot be archived: %s".formatted(walk.getPathString(), e.getMessage()));
    }
  }

  private static void startResponse(
      RepositoryRequest request, RevCommit commit, String mediaType, String extension)
      throws IOException {
    checkConversions(request, commit);
    request
        .context()
        .http()
        .contentType(mediaType)
        .header(
            "Content-Disposition",
            "attachment; filename=" + formatName(request, commit) + extension);
  }

  /**
   * Finds a purged file, and tries each conversion that can be refused, before the response begins.
   */
  private static void checkConversions(RepositoryRequest request, RevCommit commit)
      throws IOException {
    var converter = new FileConverter(request.repository(), commit);
    PurgedIds purgedIds = request.project().objects().getPurgedIds();
    try (TreeWalk walk = new TreeWalk(request.repository())) {
      var filter = new ExportFilter(walk.getObjectReader(), commit.getTree());
      walk.addTree(commit.getTree());
      walk.setFilter(filter);
      walk.setRecursive(true);
      while (walk.next()) {
        if (walk.getFileMode().getObjectType() == Constants.OBJ_BLOB) {
          purgedIds.requireUnpurged(walk.getObjectId(0));
        }
        ExportFilter.Conversions conversions = filter.getConversions(walk);
        if (conversions.exportSubst() || !conversions.encoding().isEmpty()) {
          var _ = converter.convertFile(walk, conversions);
        }
      }
    }
  }

  private static String formatName(RepositoryRequest request, ObjectId commitId) {
    return "%s-%.7s"
        .formatted(request.context().access().fullName().replace('/', '-'), commitId.name());
  }

  private static void writeEntries(RepositoryRequest request, RevCommit commit, EntryWriter writer)
      throws IOException {
    String prefix = formatName(request, commit) + "/";
    // RevCommit.getCommitTime overflows in 2038.
    long seconds = CommitInfo.from(commit).committer().time().getEpochSecond();
    Instant time = Instant.ofEpochSecond(Math.clamp(seconds, 0, MAX_TIME_SECONDS));
    int directoryMode = UnixStat.DIR_FLAG | UnixStat.DEFAULT_DIR_PERM;
    writer.writeEntry(new Entry(prefix, directoryMode, time, null));
    try (TreeWalk walk = new TreeWalk(request.repository())) {
      walk.addTree(commit.getTree());
      var converter = new FileConverter(request.repository(), commit);
      var filter = new ExportFilter(walk.getObjectReader(), commit.getTree());
      walk.setFilter(filter);
      while (walk.next()) {
        String path = prefix + walk.getPathString();
        FileMode mode = walk.getFileMode();
        if (mode.getObjectType() == Constants.OBJ_BLOB) {
          int linkPermissions = mode.equals(FileMode.TYPE_SYMLINK) ? UnixStat.DEFAULT_LINK_PERM : 0;
          writer.writeEntry(
              new Entry(
                  path,
                  mode.getBits() | linkPermissions,
                  time,
                  converter.convertFile(walk, filter.getConversions(walk))));
        } else {
          writer.writeEntry(new Entry(path + "/", directoryMode, time, null));
        }
        if (walk.isSubtree()) {
          walk.enterSubtree();
        }
      }
    }
  }

  private static <E extends ArchiveEntry> void putEntry(
      ArchiveOutputStream<E> archive, E header, @Nullable Content content) throws IOException {
    archive.putArchiveEntry(header);
    if (content != null) {
      content.copyTo(archive);
    }
    archive.closeArchiveEntry();
  }
}
