package dev.legate.federation.admin;

import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.site.LocalSite;

/** The stored progress of a site's recovery. */
record RestoreMarker(ByteString value) {
  enum Phase {
    /** No recovery is in progress. */
    NONE,
    /** The site was restored or rolled back, and its peers must tell it an incarnation. */
    ANNOUNCED,
    /** The operator has also stated the number of restores since the backup. */
    COUNTED,
    /** The new incarnation is stored. */
    ADOPTED
  }

  static final RestoreMarker ANNOUNCED = new RestoreMarker(ByteString.copyFromUtf8("announced"));
  static final RestoreMarker ADOPTED = new RestoreMarker(ByteString.copyFromUtf8("adopted"));

  private static final String COUNT_PREFIX = "restores:";

  static RestoreMarker read(ProjectView catalog) {
    return new RestoreMarker(catalog.local().find(LocalSite.RESTORED_KEY).orElse(ByteString.EMPTY));
  }

  static RestoreMarker ofRestoreCount(int count) {
    return new RestoreMarker(ByteString.copyFromUtf8(COUNT_PREFIX + count));
  }

  Phase getPhase() {
    if (value.isEmpty()) {
      return Phase.NONE;
    }
    if (equals(ADOPTED)) {
      return Phase.ADOPTED;
    }
    return value.toStringUtf8().startsWith(COUNT_PREFIX) ? Phase.COUNTED : Phase.ANNOUNCED;
  }

  boolean needsIncarnation() {
    return getPhase() == Phase.ANNOUNCED || getPhase() == Phase.COUNTED;
  }

  void requireRestoreCount(String site) {
    if (getPhase() == Phase.ANNOUNCED) {
      throw new RefusedException(
          Code.INVALID,
          "no peer can tell %s which review numbers and IDs it has used; run `legate site recover` with --restores-since-backup (restoresSinceBackup), the number of earlier restores and recoveries since the backup was taken"
              .formatted(site));
    }
  }

  /** Returns the operator's count, or 0. */
  int getRestoreCount() {
    return getPhase() == Phase.COUNTED
        ? Integer.parseInt(value.toStringUtf8().substring(COUNT_PREFIX.length()))
        : 0;
  }

  /** Returns a mutation that fails unless this marker is still stored. */
  LocalMutation.Builder planDeletion() {
    return LocalMutation.newBuilder().setKey(LocalSite.RESTORED_KEY).setExpectedValue(value);
  }

  LocalMutation.Builder planReplacement(RestoreMarker next) {
    return planDeletion().setValue(next.value);
  }
}
