package dev.legate.federation.stream;

import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.federation.proto.MissingContent;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;

/** A {@link Receiver}'s view of its node, which may lag behind the site. Any method may refuse. */
public interface ReceiverEnvironment {
  <T> T readProject(long projectId, Function<ProjectView, T> reader);

  /** See {@link Payloads#findMissing}. */
  Optional<MissingContent> findMissing(
      long projectId, ObjectPayload payload, Set<ByteString> pendingIds);

  /** Returns a command with the time, and the site's incarnation and catalog version. */
  Command.Builder newCommand(long projectId);

  /** Returns the highest incarnation that {@code peer} is known to have taken. */
  int getIncarnation(String peer);

  boolean isPurged(long projectId);
}
