package dev.legate.federation.admin;

import static dev.legate.core.ProjectView.CATALOG_ID;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import dev.legate.core.number.ReviewNumbers;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.DigestRequest;
import dev.legate.federation.proto.ProjectDigest;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * Decides the steps that make a restored site writable again. The site takes an incarnation above
 * any that a peer has seen, which fences the old one, and then waits for every record that its
 * peers have.
 *
 * <p>It has no thread or clock and does no I/O itself, so the simulator runs it unchanged. The
 * driver runs one effect at a time. Each can be repeated, so after a failure it calls {@link
 * #start} again.
 */
public final class Recovery {
  /** What the site's catalog says now. It grows during the recovery. */
  public interface Environment {
    List<String> listRequiredPeers();

    /** Returns the peers that an administrator has declared lost, and that are to be retired. */
    List<String> listAbandonedPeers();

    /** Returns the IDs of the catalog and of all projects that hold data. */
    List<Long> listProjectIds();

    boolean isPurged(long projectId);

    boolean hasRescuedHistories();
  }

  /** Each phase starts when the effects of the previous one have ended. */
  private enum Phase {
    QUERYING_PEERS,
    TAKING_INCARNATION,
    FENCING,
    RECOVERING_CATALOG,
    RECOVERING_PROJECTS,
    FINISHED
  }

  private final Environment environment;
  private final Queue<RecoveryEffect> effects = new ArrayDeque<>();

  /**
   * By peer and project ID. Later records than the first digest's cannot come from the fenced
   * incarnation.
   */
  private final Map<String, Map<Long, ProjectDigest>> targets = new HashMap<>();

  private final ListMultimap<String, Long> incompleteIdsByPeer = LinkedListMultimap.create();

  /** Outlasts a failure, because the exchanges for all projects may not fit between two cuts. */
  private final SetMultimap<String, Long> recoveredIdsByPeer = HashMultimap.create();

  private List<String> fencedPeers = List.of();
  private List<Long> projectIds = List.of();
  private Phase phase = Phase.FINISHED;
  private int incarnation;
  private boolean confirmedByPeer;

  public Recovery(Environment environment) {
    this.environment = environment;
  }

  /**
   * Takes the highest incarnation that the site knows to be used, and whether this recovery has
   * stored it. The targets then stay, so that cuts cannot make it chase new writes.
   */
  public void start(int highestIncarnation, boolean adopted) {
    if (!adopted || highestIncarnation != incarnation) {
      targets.clear();
      recoveredIdsByPeer.clear();
    }
    effects.clear();
    incompleteIdsByPeer.clear();
    incarnation = highestIncarnation;
    confirmedByPeer = false;
    phase = adopted ? Phase.FENCING : Phase.QUERYING_PEERS;
  }

  /** Returns the next effect, or empty once the recovery has finished. */
  public Optional<RecoveryEffect> poll() {
    while (effects.isEmpty() && phase != Phase.FINISHED) {
      if (incompleteIdsByPeer.isEmpty()) {
        phase = advancePhase();
      } else {
        effects.add(
            new RecoveryEffect.Pause(
                incompleteIdsByPeer.entries().stream().map(Map.Entry::copyOf).toList()));
        incompleteIdsByPeer.asMap().forEach((peer, ids) -> requestRecords(peer, List.copyOf(ids)));
        incompleteIdsByPeer.clear();
      }
    }
    return Optional.ofNullable(effects.poll());
  }

  private Phase advancePhase() {
    return switch (phase) {
      case QUERYING_PEERS -> {
        for (String peer : environment.listRequiredPeers()) {
          effects.add(
              new RecoveryEffect.AnnounceIncarnation(
                  peer,
                  0,
                  reply -> {
                    incarnation = Math.max(incarnation, reply.getHighest());
                    confirmedByPeer |= !reply.getIncomplete();
                  }));
        }
        yield Phase.TAKING_INCARNATION;
      }
      case TAKING_INCARNATION -> {
        if (!confirmedByPeer) {
          effects.add(new RecoveryEffect.RequireRestoreCount());
        }
        effects.add(new RecoveryEffect.StoreIncarnation(++incarnation));
        yield Phase.FENCING;
      }
      case FENCING -> {
        fencedPeers = environment.listRequiredPeers();
        fencedPeers.forEach(peer ->
            effects.add(new RecoveryEffect.AnnounceIncarnation(peer, incarnation, _ -> {})));
        recoverProjects(List.of(CATALOG_ID));
        yield Phase.RECOVERING_CATALOG;
      }
      case RECOVERING_CATALOG -> {
        // The catalog now names the projects and the sites that were added after the backup.
        if (!fencedPeers.containsAll(environment.listRequiredPeers())) {
          yield Phase.FENCING;
        }
        if (environment.hasRescuedHistories()) {
          effects.add(new RecoveryEffect.DiscardRescuedHistories());
          recoveredIdsByPeer.clear();
        }
        recoverProjects(environment.listProjectIds());
        yield Phase.RECOVERING_PROJECTS;
      }
      case RECOVERING_PROJECTS -> {
        finishRecovery();
        yield Phase.FINISHED;
      }
      case FINISHED -> Phase.FINISHED;
    };
  }

  private void recoverProjects(List<Long> ids) {
    projectIds = ids;
    List<String> peers = environment.listRequiredPeers();
    List<Long> remainingIds =
        ids.stream()
            .filter(id ->
                peers.isEmpty()
                    || !peers.stream().allMatch(peer -> recoveredIdsByPeer.containsEntry(peer, id)))
            .toList();
    // Projects that the handshake stopped get another chance; divergent ones stop again.
    commitInProjects(remainingIds, Command.newBuilder().setClearStreamFault(true));
    peers.forEach(peer -> requestRecords(peer, remainingIds));
  }

  private void requestRecords(String peer, List<Long> ids) {
    DigestRequest options = Handshake.requestRewind(incarnation);
    for (List<Long> page : Lists.partition(ids, DigestExchange.PROJECTS_PER_PAGE)) {
      effects.add(
          new RecoveryEffect.ExchangeDigests(
              peer, page, options, pairs -> pairs.forEach(pair -> checkProgress(peer, pair))));
    }
  }

  private void checkProgress(String peer, DigestPair pair) {
    long projectId = pair.getProjectId();
    ProjectDigest previous = targets.getOrDefault(peer, Map.of()).get(projectId);
    if (projectId == CATALOG_ID
        && previous != null
        && previous.getIncarnation() != pair.remote().getIncarnation()) {
      recoveredIdsByPeer.removeAll(peer);
    }
    // A peer's new incarnation uses the sequence numbers of its lost records again.
    VersionVector target =
        targets
            .computeIfAbsent(peer, _ -> new HashMap<>())
            .merge(
                projectId,
                pair.remote(),
                (first, latest) ->
                    first.getIncarnation() == latest.getIncarnation() ? first : latest)
            .getApplied();
    // A peer that is still recovering has less than the target.
    boolean reached =
        Stream.of(target, pair.remote().getApplied())
            .anyMatch(vector -> VersionVectors.covers(pair.local().getApplied(), vector));
    if ((reached && !pair.local().getSnapshotIncomplete()) || environment.isPurged(projectId)) {
      // Each attempt exchanges the catalog, whose digest reveals a restore of the peer.
      if (projectId != CATALOG_ID && pair.getStreamFault().isEmpty()) {
        recoveredIdsByPeer.put(peer, projectId);
      }
      return;
    }
    if (pair.getStreamFault().isEmpty()) {
      incompleteIdsByPeer.put(peer, projectId);
    } else {
      // Marks the project as rolled back if its own records are missing, so it stays read-only.
      effects.add(
          new RecoveryEffect.Commit(
              List.of(projectId),
              Command.newBuilder()
                  .setAcknowledge(Acknowledge.newBuilder().setPeer(peer).setApplied(target))
                  .build()));
    }
  }

  /**
   * A project that refuses adopts the incarnation with its next write, and {@code
   * ProjectReconciler} repeats the retirements.
   */
  private void finishRecovery() {
    boolean writable = incarnation <= ReviewNumbers.MAX_INCARNATION;
    if (writable) {
      // Replaces a replica's number blocks with those that arrived among the recovered records.
      commitInAll(Command.newBuilder().setAdoptIncarnation(true));
      environment
          .listAbandonedPeers()
          .forEach(peer -> commitInAll(Command.newBuilder().setRetireSite(peer)));
    }
    effects.add(new RecoveryEffect.Finish(writable));
  }

  private void commitInAll(Command.Builder command) {
    commitInProjects(projectIds, command);
  }

  private void commitInProjects(List<Long> ids, Command.Builder command) {
    Lists.partition(ids, DigestExchange.PROJECTS_PER_PAGE)
        .forEach(page -> effects.add(new RecoveryEffect.Commit(page, command.build())));
  }
}
