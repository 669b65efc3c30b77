package dev.legate.testing.simulation;

import com.google.common.hash.Hasher;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.Key;
import dev.legate.core.kv.MemoryStore;
import dev.legate.core.kv.MutableTables;
import dev.legate.core.kv.WriteBuffer;
import dev.legate.core.lease.DelegationView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandOrBuilder;
import dev.legate.core.proto.Delegation;
import dev.legate.core.proto.DelegationList;
import dev.legate.core.proto.DelegationTransfer;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import java.util.Map;
import java.util.TreeMap;

/** One delegated scope: what each site knows of it, the barrier of a transfer, and the guard. */
final class SimulatedDelegation {
  /** Below a branch and above another, both in the simulator and in the model search. */
  static final String DEFAULT_SCOPE = "refs/heads/a/b-*";

  private Delegation latest;

  /** The sites that have yet to learn of {@link #latest}. */
  private final Map<String, Delegation> outdatedEntries = new TreeMap<>();

  /** The records that some site had applied when it learned of the transfer. */
  private VersionVector fencedRecords = VersionVector.getDefaultInstance();

  SimulatedDelegation(String scope) {
    latest = Delegation.newBuilder().setScope(scope).build();
  }

  SimulatedDelegation copy() {
    SimulatedDelegation copy = new SimulatedDelegation(latest.getScope());
    copy.latest = latest;
    copy.outdatedEntries.putAll(outdatedEntries);
    copy.fencedRecords = fencedRecords;
    return copy;
  }

  /** Starts from a delegation to {@code site} that all sites know. */
  void assignTo(String site) {
    latest = latest.toBuilder().setSite(site).build();
  }

  @CanIgnoreReturnValue
  boolean beginTransfer(Installation installation, String nextSite) {
    if (installation.hasChangedRoles()
        || latest.hasTransfer()
        || latest.getSite().equals(nextSite)) {
      return false;
    }
    fencedRecords = VersionVector.getDefaultInstance();
    publish(
        installation,
        latest.toBuilder().setTransfer(DelegationTransfer.newBuilder().setNextSite(nextSite)));
    return true;
  }

  /** Takes the next step of the transfer at {@code site}, and returns whether there was one. */
  @CanIgnoreReturnValue
  boolean advanceTransfer(Installation installation, SimulatedSite site) {
    if (installation.hasFailedOver()) {
      return false;
    }
    if (outdatedEntries.containsKey(site.name())) {
      // A replica's fence follows the delivery of all that the primary wrote before its own.
      String primary = installation.primary().name();
      if (latest.hasTransfer()
          && !site.name().equals(primary)
          && (outdatedEntries.containsKey(primary)
              || VersionVectors.getSequence(site.getApplied(), primary)
                  < VersionVectors.getSequence(fencedRecords, primary))) {
        return false;
      }
      outdatedEntries.remove(site.name());
      if (latest.hasTransfer()) {
        fencedRecords = VersionVectors.merge(fencedRecords, site.getApplied());
      }
      return true;
    }
    if (installation.sites().stream().anyMatch(installation::isRetired)) {
      // A retirement fails the barrier, which then starts again.
      fencedRecords = VersionVectors.merge(fencedRecords, installation.primary().getApplied());
    }
    boolean passed =
        latest.hasTransfer()
            && installation.listActiveSites().stream()
                .allMatch(other ->
                    !outdatedEntries.containsKey(other.name())
                        && VersionVectors.covers(other.getApplied(), fencedRecords));
    if (passed) {
      completeTransfer(installation);
    }
    return passed;
  }

  /** Restores the previous entry, as the primary does if the barrier fails. */
  void cancelTransfer() {
    latest = latest.toBuilder().clearTransfer().build();
    outdatedEntries.clear();
  }

  /** Ends any transfer and claims the scope. The streams must be drained. */
  void settle(Installation installation) {
    if (latest.hasTransfer()) {
      completeTransfer(installation);
    }
    outdatedEntries.clear();
    installation.listActiveSites().forEach(site -> tryClaim(installation, site));
  }

  /** Returns whether {@code site} set the first row of the scope. */
  @CanIgnoreReturnValue
  boolean tryClaim(Installation installation, SimulatedSite site) {
    Delegation entry = getEntry(site);
    return !entry.hasTransfer()
        && !entry.getSite().isEmpty()
        && site.isServing()
        && !installation
            .execute(
                site,
                Command.newBuilder()
                    .setClaimScopes(DelegationList.newBuilder().addDelegations(entry)))
            .records()
            .isEmpty();
  }

  /** Returns whether the node that proposes {@code command} would first wait for a claim. */
  boolean blocksCommand(SimulatedSite site, CommandOrBuilder command) {
    if (!DelegationView.isRelevant(command)) {
      return false;
    }
    MutableTables catalog =
        new MutableTables(new WriteBuffer(new MemoryStore()), ProjectView.CATALOG_ID);
    catalog.put(DelegationView.ENTRIES, Key.of(latest.getScope()), getEntry(site));
    return !new DelegationView(catalog).listUnclaimed(site.view(), command).isEmpty();
  }

  void addFingerprint(Hasher hasher) {
    hasher
        .putInt(latest.hashCode())
        .putInt(outdatedEntries.hashCode())
        .putInt(fencedRecords.hashCode());
  }

  private void completeTransfer(Installation installation) {
    fencedRecords = VersionVector.getDefaultInstance();
    publish(
        installation,
        latest.toBuilder().setSite(latest.getTransfer().getNextSite()).clearTransfer());
  }

  private void publish(Installation installation, Delegation.Builder next) {
    installation.sites().forEach(site -> outdatedEntries.putIfAbsent(site.name(), latest));
    latest = next.build();
  }

  private Delegation getEntry(SimulatedSite site) {
    return outdatedEntries.getOrDefault(site.name(), latest);
  }
}
