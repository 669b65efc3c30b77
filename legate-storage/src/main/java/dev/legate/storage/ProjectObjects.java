package dev.legate.storage;

import com.google.protobuf.ByteString;
import dev.legate.core.proto.ObjectPayload;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;

/** The Git objects and files of one project. The handle is free to create and holds nothing. */
public final class ProjectObjects {
  public ObjectReader newReader() {
    throw new UnsupportedOperationException();
  }

  public FileStore files() {
    throw new UnsupportedOperationException();
  }

  /** Reads and checks one pack, and that {@code tips} are complete. Throws RefusedException. */
  public Quarantine ingest(InputStream pack, Collection<? extends ObjectId> tips)
      throws IOException {
    throw new UnsupportedOperationException();
  }

  public WritableQuarantine newQuarantine() {
    throw new UnsupportedOperationException();
  }

  /** Returns the payload of a command that only points refs at stored objects. */
  public ObjectPayload referTo(Collection<? extends ObjectId> ids) throws IOException {
    throw new UnsupportedOperationException();
  }

  public List<ObjectId> findMissing(List<ByteString> requiredIds) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Returns the payload with the local prune epoch, or empty if a required object is missing. */
  public Optional<ObjectPayload> revalidate(ObjectPayload payload) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Returns a payload without required IDs that holds everything reachable from {@code tips}. */
  public ObjectPayload buildClosure(Collection<? extends ObjectId> tips) throws IOException {
    throw new UnsupportedOperationException();
  }

  /** Writes every object as one Git pack, for the repair of another node. */
  public void writeAllObjects(OutputStream output) throws IOException {
    throw new UnsupportedOperationException();
  }
}
