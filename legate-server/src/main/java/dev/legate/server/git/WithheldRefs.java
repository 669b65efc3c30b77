package dev.legate.server.git;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.storage.TipCheck;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import org.eclipse.jgit.lib.ObjectId;

/**
 * The branches and tags that a fetch does not see, because one of them would fail every clone. A
 * push still sees them, since it needs their IDs to replace or delete them.
 */
final class WithheldRefs {
  private static final int MAX_NOTICE_COUNT = 10;
  private static final WithheldRefs NONE = new WithheldRefs(Collections.emptySortedMap());

  private final SortedMap<String, String> noticesByName;

  private WithheldRefs(SortedMap<String, String> noticesByName) {
    this.noticesByName = noticesByName;
  }

  static WithheldRefs find(ProjectHandle project, RefListing listing) throws IOException {
    try (TipCheck check =
        project.objects().openTipCheck(project.view(), TipCheck.Scope.BRANCHES_AND_TAGS)) {
      return find(check, listing);
    }
  }

  static WithheldRefs find(TipCheck check, RefListing listing) throws IOException {
    if (check.passesAllTips()) {
      return NONE;
    }
    SortedMap<String, String> notices = new TreeMap<>();
    for (ListedRef ref : listing.list("")) {
      String name = ref.name().toStringUtf8();
      check
          .findFault(ref.id())
          .ifPresent(fault -> notices.put(name, formatNotice(name, ref.id(), fault)));
    }
    return new WithheldRefs(notices);
  }

  RefListing removeFrom(RefListing listing) throws IOException {
    return listing.withoutRefs(noticesByName.keySet());
  }

  List<String> listNames() {
    return List.copyOf(noticesByName.keySet());
  }

  boolean contains(String name) {
    return noticesByName.containsKey(name);
  }

  /** Refuses with the reason, where Git would only report that the ref does not exist. */
  void requireAvailable(String name) {
    String notice = noticesByName.get(name);
    if (notice != null) {
      throw new RefusedException(Code.CONFLICT, notice);
    }
  }

  /** Returns a line for each of the first refs. */
  List<String> listNotices() {
    return noticesByName.values().stream().limit(MAX_NOTICE_COUNT).toList();
  }

  private static String formatNotice(String name, ObjectId tip, String fault) {
    return "%s is withheld from fetches: %s. Its tip is %s. Force-push or delete it, without its protection if it has one."
        .formatted(name, fault, tip.name());
  }
}
