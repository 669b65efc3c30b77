package dev.legate.federation.site;

import com.google.protobuf.Int32Value;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.LocalMutation;
import dev.legate.federation.proto.OperationProgress;
import dev.legate.federation.proto.SiteIdentity;

/** The site-local entries that say which incarnation a site's disks are, and what it is doing. */
public final class Identities {
  private static final String KEY = "federation/identity";
  private static final String PROGRESS_KEY = "federation/operation-progress";
  private static final String FORMAT_5_PREFIX = "federation/incarnation/";

  private Identities() {}

  public static SiteIdentity read(ProjectView catalog) {
    SiteIdentity stored = Messages.readLocal(catalog, KEY, SiteIdentity.parser());
    if (stored.getIncarnation() > 0) {
      return stored;
    }
    int restoreCount =
        Messages.readLocal(catalog, FORMAT_5_PREFIX + catalog.site(), Int32Value.parser())
            .getValue();
    return SiteIdentity.newBuilder()
        .setIncarnation(restoreCount)
        .setFirstIncarnation(restoreCount)
        .build();
  }

  public static LocalMutation.Builder put(SiteIdentity identity) {
    return LocalEntries.putMessage(KEY, identity);
  }

  /**
   * Returns a mutation that fails if another operation has begun since {@code expected} was read.
   */
  public static LocalMutation.Builder replace(SiteIdentity expected, SiteIdentity.Builder next) {
    return put(next.build()).setExpectedValue(expected.toByteString());
  }

  public static boolean hasOperation(SiteIdentity identity) {
    return identity.hasRejoin() || identity.hasPromotion();
  }

  /** Returns the default value unless an operation is in progress. */
  public static OperationProgress readProgress(ProjectView catalog, SiteIdentity identity) {
    OperationProgress stored =
        Messages.readLocal(catalog, PROGRESS_KEY, OperationProgress.parser());
    return hasOperation(identity) && stored.getIncarnation() == identity.getIncarnation()
        ? stored
        : OperationProgress.getDefaultInstance();
  }

  public static LocalMutation.Builder putProgress(OperationProgress progress) {
    return LocalEntries.putMessage(PROGRESS_KEY, progress);
  }
}
