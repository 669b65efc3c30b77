package dev.legate.core.alias;

import com.google.common.base.Splitter;
import dev.legate.core.ProjectView;
import dev.legate.core.SiteSettings;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.RefHistoryEntry;
import dev.legate.core.proto.SiteSetting;
import dev.legate.core.ref.RefView;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Reads the redirects that formats 4 and 5 stored in a site's settings, as aliases without a claim.
 * Their users may have moved to the stored name, so the branches are not renamed. The aliases have
 * no site, so none hides a branch that its own user has created since.
 */
final class StoredRedirects {
  private StoredRedirects() {}

  static List<BranchAlias> listAliases(ProjectView view, long userId) {
    String prefix = formatPrefix(userId);
    List<BranchAlias> aliases = new ArrayList<>();
    new SiteSettings(view)
        .listByKey(prefix)
        .forEach((key, value) ->
            parseRedirect(view, userId, value.toStringUtf8())
                .ifPresent(
                    alias -> aliases.add(alias.setName(key.substring(prefix.length())).build())));
    return aliases;
  }

  static SiteSetting toRemoval(BranchAlias alias) {
    return SiteSetting.newBuilder()
        .setKey(formatPrefix(alias.getUserId()) + alias.getName())
        .build();
  }

  /** {@code value} is {@code STORED_REF[ FIRST_VERSION]}. */
  private static Optional<BranchAlias.Builder> parseRedirect(
      ProjectView view, long userId, String value) {
    RefView refs = view.refs();
    List<String> fields = Splitter.on(' ').splitToList(value);
    String storedRef = fields.getFirst();
    long firstVersion =
        fields.size() > 1
            ? Long.parseLong(fields.get(1))
            : findFirstCreation(refs, userId, storedRef);
    // The redirect was stored before its push, which may have been refused.
    return refs.listHistory(storedRef, firstVersion, 1).stream()
        .filter(first -> first.getUserId() == userId)
        .findFirst()
        .map(first ->
            BranchAlias.newBuilder()
                .setStoredRef(storedRef)
                .setState(
                    refs.streamHistory(storedRef, firstVersion)
                            .anyMatch(update -> update.getNewId().isEmpty())
                        ? BranchAlias.State.DELETED
                        : BranchAlias.State.UNCLAIMED)
                .setUserId(userId)
                .setLogin(first.getUser())
                .setCreatedAtMillis(first.getTimeMillis())
                .setFirstVersion(firstVersion));
  }

  private static long findFirstCreation(RefView refs, long userId, String name) {
    return refs.streamHistory(name, 1)
        .filter(update -> update.getUserId() == userId && update.getOldId().isEmpty())
        .findFirst()
        .map(RefHistoryEntry::getVersion)
        .orElse(1L);
  }

  private static String formatPrefix(long userId) {
    return "redirect/" + userId + "/";
  }
}
