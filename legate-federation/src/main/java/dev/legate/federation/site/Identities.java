package dev.legate.federation.site;

import com.google.protobuf.Int32Value;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.site.SavedCopies;
import dev.legate.federation.proto.OperationProgress;
import dev.legate.federation.proto.SiteIdentity;
import dev.legate.federation.proto.SubscriptionProgress;

/** The site-local entries that say which incarnation a site's disks are, and what it is doing. */
public final class Identities {
  private static final String KEY = "federation/identity";
  private static final String PROGRESS_KEY = "federation/operation-progress";
  private static final String SUBSCRIPTION_PROGRESS_KEY = "federation/subscription-progress";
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

  /**
   * Returns whether the site has had no whole catalog since its disks were empty. A log that is
   * still arriving can be years behind.
   */
  public static boolean lacksWholeCatalog(ProjectView catalog) {
    SiteIdentity identity = read(catalog);
    return (identity.hasRejoin() && identity.getBeganEmpty())
        ? !catalog.isAdmitted(identity.getIncarnation())
        : !catalog.exists() && !SavedCopies.exists(catalog);
  }

  /** Returns the default value unless an operation is in progress. */
  public static OperationProgress readProgress(ProjectView catalog, SiteIdentity identity) {
    OperationProgress stored =
        Messages.readLocal(catalog, PROGRESS_KEY, OperationProgress.parser());
    return (hasOperation(identity) || catalog.state().getSwitchoverUnfinished())
            && stored.getIncarnation() == identity.getIncarnation()
            && stored.getHandoverCount() == getSwitchoverCount(catalog, identity)
        ? stored
        : OperationProgress.getDefaultInstance();
  }

  /** Tells apart the switchovers of one incarnation. Returns 0 during a rejoin or a promotion. */
  public static long getSwitchoverCount(ProjectView catalog, SiteIdentity identity) {
    return hasOperation(identity) ? 0 : catalog.getTerm().getHandoverCount();
  }

  public static SubscriptionProgress readSubscriptionProgress(ProjectView catalog) {
    return Messages.readLocal(catalog, SUBSCRIPTION_PROGRESS_KEY, SubscriptionProgress.parser());
  }

  public static LocalMutation.Builder putSubscriptionProgress(SubscriptionProgress progress) {
    return LocalEntries.putMessage(SUBSCRIPTION_PROGRESS_KEY, progress);
  }

  public static LocalMutation.Builder putProgress(OperationProgress progress) {
    return LocalEntries.putMessage(PROGRESS_KEY, progress);
  }
}
