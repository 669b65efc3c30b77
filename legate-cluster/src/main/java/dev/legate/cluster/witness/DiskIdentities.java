package dev.legate.cluster.witness;

import dev.legate.cluster.proto.DiskIdentity;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;

/** Reads and changes the {@link DiskIdentity} in a site's catalog. */
public final class DiskIdentities {
  private static final String KEY = "witness/identity";

  private DiskIdentities() {}

  public static DiskIdentity read(ProjectView catalog) {
    return Messages.readLocal(catalog, KEY, DiskIdentity.parser());
  }

  /** Returns a command that is refused with {@code CONFLICT} unless {@code expected} is stored. */
  public static Command createUpdate(DiskIdentity expected, DiskIdentity.Builder updated) {
    return Command.newBuilder()
        .setProjectId(ProjectView.CATALOG_ID)
        .setLocalWrite(
            LocalWrite.newBuilder()
                .addMutations(
                    LocalMutation.newBuilder()
                        .setKey(KEY)
                        .setExpectedValue(expected.toByteString())
                        .setValue(updated.build().toByteString())))
        .build();
  }
}
