package dev.legate.core.catalog;

import dev.legate.core.ChangeContext;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.proto.SiteChange;
import dev.legate.core.stream.Records;

/**
 * Stores which site was the primary in each catalog version since the first switchover. The two
 * sites of a switchover then agree on which of them sends an email, whenever they read its record.
 */
public final class DefaultHomeSites {
  /** The key under which the primaries are stored among the users' home sites. */
  static final long USER_ID = 0;

  private DefaultHomeSites() {}

  public static void apply(ChangeContext context, SiteChange change) {
    MutableTables tables = context.tables();
    Key prefix = Key.of(USER_ID);
    if (change.hasHandedOver()) {
      if (tables.find(CatalogTables.HOME_SITES, prefix.add(0L)).isEmpty()) {
        tables.put(CatalogTables.HOME_SITES, prefix.add(0L), context.record().getOrigin());
      }
      tables.put(
          CatalogTables.HOME_SITES,
          prefix.add(Records.getVersion(context.record())),
          change.getSite());
    } else if (change.hasPromoted()
        && tables.find(CatalogTables.HOME_SITES, prefix.add(0L)).isPresent()) {
      tables.put(
          CatalogTables.HOME_SITES,
          prefix.add(Records.getVersion(context.record())),
          change.getSite());
    }
  }
}
