package dev.legate.federation.stream;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LogState;
import dev.legate.core.proto.RecordHeader;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.MissingContent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** The steps of one project that can go into the next commit, given what this node has applied. */
final class CommitPlan {
  record Entry(Arrival arrival, Command command) {}

  /** Charged for each command besides its size, because applying it takes time. */
  private static final int COMMAND_COST_BYTES = 4 << 10;

  private final ReceiverEnvironment environment;
  private final Command template;

  private final LogState log;
  private final VersionVector received;
  private final boolean served;
  private final List<Entry> entries = new ArrayList<>();

  /**
   * The objects of planned steps. A step is refused with its predecessors only within one origin's
   * stream, or within one early delivery, so those are the keys.
   */
  private final SetMultimap<Object, ByteString> pendingIds = HashMultimap.create();

  private VersionVector plannedEnd;
  private long costBytes;

  CommitPlan(ReceiverEnvironment environment, ProjectView view) {
    this.environment = environment;
    template = environment.newCommand(view.projectId()).build();

    log = view.log().state();
    received = log.getApplied();
    plannedEnd = received;
    served = view.isServed(template.getIncarnation());
  }

  /**
   * Returns whether a commit of backlog may pause for this site's users. It must not if the backlog
   * grows, or keeps the site from serving a project that a user has requested.
   */
  boolean yieldsToUsers() {
    return entries.stream()
        .map(Entry::arrival)
        .noneMatch(arrival -> arrival.fallingBehind || (arrival.urgent && !served));
  }

  boolean isServed() {
    return served;
  }

  VersionVector received() {
    return received;
  }

  List<Entry> entries() {
    return entries;
  }

  long costBytes() {
    return costBytes;
  }

  /** Describes what {@code arrival} waits for. A stopped project refuses it without a wait. */
  Optional<String> findMissingDependency(Arrival arrival) {
    if (template.getProjectId() != CATALOG_ID
        && template.getCatalogVersion() < arrival.catalogVersion) {
      return Optional.of("catalog version " + arrival.catalogVersion);
    }
    return VersionVectors.covers(plannedEnd, arrival.after) || !log.getStreamFault().isEmpty()
        ? Optional.empty()
        : Optional.of("an earlier delivery");
  }

  /** Adds steps until the cost reaches {@code maxCostBytes}. Returns what the first step lacks. */
  Optional<MissingContent> addSteps(Arrival arrival, long maxCostBytes) {
    for (Arrival.Step step : arrival.steps) {
      if (costBytes >= maxCostBytes || step.isCoveredBy(plannedEnd)) {
        break;
      }
      Command.Builder command = template.toBuilder().mergeFrom(step.command());
      if (command.hasObjects()) {
        Set<ByteString> ids =
            pendingIds.get(step.header().<Object>map(RecordHeader::getOrigin).orElse(arrival));
        Optional<MissingContent> missing =
            environment.findMissing(template.getProjectId(), command.getObjects(), ids);
        if (missing.isPresent()) {
          // The objects may be inside the pack of a planned step.
          return missing.filter(_ -> entries.isEmpty());
        }
        command.getObjects().getObjectsList().forEach(object -> ids.add(object.getId()));
        command.getObjectsBuilder().setPruneEpoch(log.getPruneEpoch());
      }
      command.setArrivalMillis(template.getTimeMillis());
      command.getSenderBuilder().setSite(arrival.sender).setIncarnation(arrival.senderIncarnation);
      entries.add(new Entry(arrival, command.build()));
      costBytes += entries.getLast().command().getSerializedSize() + COMMAND_COST_BYTES;
      plannedEnd = step.addTo(plannedEnd);
    }
    return Optional.empty();
  }
}
