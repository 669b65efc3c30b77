package dev.legate.federation.stream;

import dev.legate.cluster.SiteLog;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.stream.Records;
import dev.legate.storage.FileStore;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Keeps a project's lost files from blocking the delivery of its records. */
public record LostFiles(SiteLog cluster, long projectId) {
  /**
   * Replaces a lost pack with the IDs of the record's tips, for which the receiver then asks. Omits
   * a lost LFS object, which both sites report until it is uploaded again.
   */
  ObjectPayload repairPayload(ProjectRecord record, ObjectPayload payload) {
    boolean lacksPack =
        payload.getFilesList().stream()
            .anyMatch(file -> file.getKind() == StoredFile.Kind.PACK && isLost(file));
    return omitLfsObjects(lacksPack ? Records.referToObjects(record) : payload);
  }

  public ObjectPayload omitLfsObjects(ObjectPayload payload) {
    if (payload.getFilesCount() == 0) {
      return payload;
    }
    return payload.toBuilder()
        .clearFiles()
        .addAllFiles(
            payload.getFilesList().stream()
                .filter(file -> file.getKind() == StoredFile.Kind.PACK || !isLost(file))
                .toList())
        .build();
  }

  /** A pack is lost if this node lacks it, and an LFS object only if no node has an intact copy. */
  boolean isLost(StoredFile file) {
    FileStore files = cluster.getObjects(projectId).files();
    if (file.getKind() == StoredFile.Kind.PACK) {
      return files.isAbsent(file);
    }
    if (!files.isMissing(file)) {
      return false;
    }
    try {
      // A transient read error also marks a file as damaged.
      files.verifyLfsObject(file);
      return cluster.isFileLost(projectId, file);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
