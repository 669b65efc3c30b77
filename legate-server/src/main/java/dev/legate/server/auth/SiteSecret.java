package dev.legate.server.auth;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.legate.core.LocalEntries;
import dev.legate.core.RefusedException;
import java.util.List;
import java.util.function.Supplier;

/** A secret that the first node to need it generates, and that all nodes of the site then share. */
public final class SiteSecret {
  private SiteSecret() {}

  /** Returns a supplier that loads the secret once, and tries again after a failure. */
  public static Supplier<ByteString> memoize(
      Catalog catalog, String name, Supplier<ByteString> generator) {
    String key = "secret/" + name;
    return Suppliers.memoize(
        () -> catalog.local().find(key).orElseGet(() -> create(catalog, key, generator.get())));
  }

  private static ByteString create(Catalog catalog, String key, ByteString candidate) {
    try {
      catalog.writeLocal(
          List.of(
              LocalEntries.putValue(key, candidate).setExpectedValue(ByteString.EMPTY).build()));
      return candidate;
    } catch (RefusedException e) {
      return catalog.syncLocal().find(key).orElseThrow(() -> e);
    }
  }
}
