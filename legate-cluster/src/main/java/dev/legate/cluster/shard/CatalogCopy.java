package dev.legate.cluster.shard;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.ProjectView;
import java.time.Duration;

/**
 * Bounds the age of this node's copy of the catalog, so that requests can use it without a call.
 */
public final class CatalogCopy {
  private final NodeContext context;
  private final Shard metadataShard;
  private final ProjectView view;
  private volatile Deadline validUntil = Deadline.after(Duration.ZERO);

  public CatalogCopy(NodeContext context, Shard metadataShard, ProjectView view) {
    this.context = context;
    this.metadataShard = metadataShard;
    this.view = view;
  }

  public boolean isCurrent() {
    return !validUntil.isExpired();
  }

  public Duration getRefreshInterval() {
    return context.config().maxCatalogStaleness().dividedBy(10);
  }

  /** Returns whether a refresh has been due for longer than {@code delay}. */
  public boolean isRefreshOverdue(Duration delay) {
    Duration age = context.config().maxCatalogStaleness().minus(validUntil.getRemaining());
    return age.compareTo(getRefreshInterval().plus(delay)) > 0;
  }

  public ProjectView getStale() {
    return view;
  }

  public ProjectView get() {
    return isCurrent() ? view : sync();
  }

  @CanIgnoreReturnValue
  public ProjectView sync() {
    // The copy is known to be as new as the start of the read, not its end.
    Deadline expiry = Deadline.after(context.config().maxCatalogStaleness());
    metadataShard.sync();
    context.topology().reloadCurrent();
    synchronized (this) {
      if (expiry.compareTo(validUntil) > 0) {
        validUntil = expiry;
      }
    }
    return view;
  }
}
