package dev.legate.storage;

import dev.legate.core.proto.ObjectPayload;
import dev.legate.storage.ingest.LfsPointer;
import dev.legate.storage.ingest.StagedPack;
import dev.legate.storage.pack.ObjectSource;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** The checked objects of one push, invisible to others until a command stores them. */
public final class Quarantine implements AutoCloseable {
  private final ObjectSource source;
  private final StagedPack pack;

  private final ObjectPayload requirements;
  private final UploadListener listener;
  private final List<Path> retainedFiles = new ArrayList<>();
  private @Nullable ObjectPayload payload;

  Quarantine(
      ObjectSource source, StagedPack pack, ObjectPayload requirements, UploadListener listener) {
    this.listener = listener;
    this.source = source;
    this.pack = pack;

    this.requirements = requirements;
  }

  /** Refuses the push if it contains a blob above {@code maxBytes}. */
  public void checkBlobSizes(long maxBytes) {
    pack.checkBlobSizes(maxBytes);
  }

  /** See {@link StagedPack#findNewLfsPointer}. */
  public Optional<LfsPointer> findNewLfsPointer(Predicate<LfsPointer> condition)
      throws IOException {
    return pack.hasLfsPointers() ? pack.findNewLfsPointer(condition) : Optional.empty();
  }

  /** Returns whether the push has sent the object. */
  boolean contains(ObjectId id) {
    return pack.findOffset(id) >= 0;
  }

  /** Reads the pushed objects and the project's store. */
  public TieredObjectReader newReader() {
    return source.newReader(pack);
  }

  /**
   * Returns the objects for a command. For a large pack, the first call makes its file durable on
   * this node; if no command is accepted with it, it is deleted as an orphan after {@link #close}.
   */
  public ObjectPayload payload() throws IOException {
    if (payload == null) {
      ObjectPayload.Builder builder = requirements.toBuilder();
      pack.addTo(
          builder,
          file -> {
            Path path = source.getPackPath(file.getSha256());
            retainedFiles.add(path);
            source.caches().getQuarantinedFiles().add(path);
            listener.onPublished(file);
          });
      payload = builder.build();
    }
    return payload;
  }

  @Override
  public void close() {
    retainedFiles.forEach(source.caches().getQuarantinedFiles()::remove);
    retainedFiles.clear();
    pack.close();
  }
}
