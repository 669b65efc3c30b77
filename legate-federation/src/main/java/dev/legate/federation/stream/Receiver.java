package dev.legate.federation.stream;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.Refusal;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.Divergence;
import dev.legate.federation.proto.Delivery;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.proto.MissingContent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Decides when one node commits what peers deliver to one shard. Events go in and {@link
 * ReceiverEffect}s come out. Like the {@link Replicator}, it has no thread or clock and does no I/O
 * itself. Not thread-safe.
 *
 * <p>A delivery waits for its content, its predecessors and its catalog version, and delays no
 * other project meanwhile. Whatever is ready, in any project, shares a commit. Backlog has one
 * small commit in progress at a time, so a local write waits for at most one.
 */
public final class Receiver {
  /** The last command of a commit may exceed this. */
  private static final int MAX_COMMIT_COST_BYTES = 96 << 10;

  /** About a dozen records, or 4 ms of the thread that applies users' writes too. */
  private static final int MAX_BACKLOG_COMMIT_COST_BYTES = 64 << 10;

  private record QueueKey(long projectId, boolean backlog) {}

  private final ReceiverEnvironment environment;
  private final Duration waitTimeout;
  private final ListMultimap<QueueKey, Arrival> waiting = ArrayListMultimap.create();
  private final Set<QueueKey> committing = new HashSet<>();
  private final SequencedSet<QueueKey> changedLive = new LinkedHashSet<>();
  private final SequencedSet<QueueKey> changedBacklog = new LinkedHashSet<>();
  private final List<ReceiverEffect> effects = new ArrayList<>();
  private long nowMillis;

  /** A delivery whose dependencies do not arrive within {@code waitTimeout} is refused. */
  public Receiver(ReceiverEnvironment environment, Duration waitTimeout) {
    this.environment = environment;
    this.waitTimeout = waitTimeout;
  }

  /** Sets the monotonic time of the events and polls that follow. */
  public void setTime(long timeMillis) {
    nowMillis = timeMillis;
  }

  /** Returns the answer to {@code delivery}, which a later event or poll may complete. */
  public CompletableFuture<DeliveryResult> receiveDelivery(
      String sender, long projectId, Delivery delivery) {
    try {
      return checkHistory(sender, projectId, delivery);
    } catch (RuntimeException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  /** Like {@link #receiveDelivery}, for a command that is not ordered with a stream. */
  public CompletableFuture<DeliveryResult> receiveCommand(
      String sender, Command command, boolean backlog) {
    return admitArrival(
        new QueueKey(command.getProjectId(), backlog),
        Arrival.ofCommand(sender, command),
        List.of());
  }

  /** Reports that the project, the catalog or the time may have advanced. */
  public void recordProgress(long projectId) {
    markChanged(new QueueKey(projectId, false));
    markChanged(new QueueKey(projectId, true));
  }

  /** Returns whether a delivery needs {@link #recordProgress} to go on. */
  boolean isWaiting(long projectId) {
    return waiting.containsKey(new QueueKey(projectId, false))
        || waiting.containsKey(new QueueKey(projectId, true));
  }

  /** Returns the effects that may start now. */
  public List<ReceiverEffect> poll() {
    while (!changedLive.isEmpty()) {
      startCommit(/* backlog= */ false);
    }
    if (committing.stream().noneMatch(QueueKey::backlog)) {
      startCommit(/* backlog= */ true);
    }
    List<ReceiverEffect> started = List.copyOf(effects);
    effects.clear();
    return started;
  }

  private CompletableFuture<DeliveryResult> checkHistory(
      String sender, long projectId, Delivery delivery) {

    Acknowledge acknowledge =
        Acknowledge.newBuilder().setPeer(sender).setApplied(delivery.getSenderApplied()).build();

    Supplier<CompletableFuture<DeliveryResult>> admission =
        () ->
            admitArrival(
                new QueueKey(projectId, delivery.getBacklog()),
                Arrival.ofDelivery(sender, delivery),
                delivery.getFilesInFlightList());
    return environment.readProject(
        projectId,
        view -> {
          if (!view.exists() && environment.isPurged(projectId)) {
            // The project was purged here before the sender stored its last acknowledgement.
            return CompletableFuture.completedFuture(
                DeliveryResult.newBuilder().setApplied(delivery.getSenderApplied()).build());
          }
          // The position of a copy with orphans must not reach the sender's outbox.
          view.log().requireAdopted(environment.newCommand(projectId).getIncarnation());
          if (Divergence.find(view, acknowledge).isEmpty()) {
            return admission.get();
          }
          // This node may merely lag, so the state machine decides, and stops the project if it
          // agrees.
          Command command =
              Command.newBuilder().setProjectId(projectId).setAcknowledge(acknowledge).build();
          return receiveCommand(sender, command, /* backlog= */ false)
              .thenCompose(result ->
                  result.hasRefusal()
                      ? CompletableFuture.completedFuture(result)
                      : admission.get());
        });
  }

  private CompletableFuture<DeliveryResult> admitArrival(
      QueueKey key, Arrival arrival, List<StoredFile> filesInFlight) {
    arrival.senderIncarnation = environment.getIncarnation(arrival.sender);
    List<StoredFile> files = arrival.listFiles();
    if (arrival.steps.isEmpty()) {
      readPosition(key, arrival, position -> arrival.answer(position.toBuilder()));
    } else if (!files.isEmpty()) {
      // Before the wait for predecessors, so that a project's deliveries do this concurrently.
      effects.add(
          new ReceiverEffect.StoreContent(
              key.projectId(),
              files,
              filesInFlight,
              key.backlog(),
              expectResult(arrival, _ -> enqueueArrival(key, arrival))));
    } else {
      enqueueArrival(key, arrival);
    }
    return arrival.result;
  }

  private void enqueueArrival(QueueKey key, Arrival arrival) {
    arrival.deadlineMillis = nowMillis + waitTimeout.toMillis();
    waiting.put(key, arrival);
    markChanged(key);
  }

  private void markChanged(QueueKey key) {
    if (waiting.containsKey(key) && !committing.contains(key)) {
      (key.backlog() ? changedBacklog : changedLive).add(key);
    }
  }

  /** Takes changed queues until a commit is full. */
  private void startCommit(boolean backlog) {
    SequencedSet<QueueKey> changed = backlog ? changedBacklog : changedLive;
    Map<QueueKey, CommitPlan> plans = new LinkedHashMap<>();

    long remainingBytes = backlog ? MAX_BACKLOG_COMMIT_COST_BYTES : MAX_COMMIT_COST_BYTES;
    while (!changed.isEmpty() && remainingBytes > 0) {
      QueueKey key = changed.removeFirst();
      Optional<CommitPlan> plan = tryPlan(key, remainingBytes);
      if (plan.isPresent()) {
        plans.put(key, plan.get());
        committing.add(key);
        remainingBytes -= plan.get().costBytes();
      }
    }
    if (plans.isEmpty()) {
      return;
    }
    List<CommitPlan.Entry> entries =
        plans.values().stream().flatMap(plan -> plan.entries().stream()).toList();
    var commit =
        new ReceiverEffect.Commit(
            entries.stream().map(CommitPlan.Entry::command).toList(),
            backlog && plans.values().stream().allMatch(CommitPlan::yieldsToUsers),
            new CompletableFuture<>());
    var _ =
        commit
            .result()
            .whenComplete((results, failure) -> {
              committing.removeAll(plans.keySet());
              if (failure == null) {
                Iterator<CommandResult> remaining = results.iterator();
                plans.forEach((key, plan) -> handleResults(key, plan, remaining));
              } else {
                entries.forEach(entry -> entry.arrival().result.completeExceptionally(failure));
              }
              plans.keySet().forEach(key -> recordProgress(key.projectId()));
              // An unserved project is useless until it is complete, so it keeps its turn.
              plans.forEach((key, plan) -> {
                if (!plan.isServed() && changedBacklog.contains(key)) {
                  changedBacklog.addFirst(key);
                }
              });
            });
    effects.add(commit);
  }

  /** A project that cannot be read fails only its own deliveries. */
  private Optional<CommitPlan> tryPlan(QueueKey key, long maxCostBytes) {
    List<Arrival> arrivals = waiting.removeAll(key);
    try {
      CommitPlan plan =
          environment.readProject(key.projectId(), view -> new CommitPlan(environment, view));
      List<Arrival> unplanned = new ArrayList<>(arrivals);
      // Deliveries overtake each other, so one pass can unblock the next.
      boolean advanced = true;
      while (advanced) {
        advanced = unplanned.removeIf(arrival -> tryAdvance(key, arrival, plan, maxCostBytes));
      }
      waiting.putAll(key, unplanned);
      return Optional.of(plan).filter(_ -> !plan.entries().isEmpty());
    } catch (RuntimeException e) {
      arrivals.forEach(arrival -> arrival.result.completeExceptionally(e));
      return Optional.empty();
    }
  }

  /** Returns false if {@code arrival} must keep waiting. */
  private boolean tryAdvance(QueueKey key, Arrival arrival, CommitPlan plan, long maxCostBytes) {
    if (environment.getIncarnation(arrival.sender) > arrival.senderIncarnation) {
      // The sender's next incarnation may already have asked which records this site has.
      arrival.result.completeExceptionally(
          new RefusedException(
              Code.FORBIDDEN, arrival.sender + " took a new incarnation while its request waited"));
      return true;
    }
    arrival.steps.removeIf(step -> step.isCoveredBy(plan.received()));
    if (arrival.steps.isEmpty()) {
      arrival.answer(DeliveryResult.newBuilder().setApplied(plan.received()));
      return true;
    }
    Optional<String> dependency = plan.findMissingDependency(arrival);
    if (dependency.isPresent()) {
      boolean expired = arrival.deadlineMillis <= nowMillis && plan.entries().isEmpty();
      if (expired) {
        refuseArrival(
            key,
            arrival,
            Refusal.newBuilder()
                .setCode(Code.STREAM_GAP)
                .setMessage(dependency.get() + " did not arrive")
                .build());
      }
      return expired;
    }
    int plannedCount = plan.entries().size();
    Optional<MissingContent> missing = plan.addSteps(arrival, maxCostBytes);
    missing.ifPresent(content -> reportMissing(key, arrival, content));
    return missing.isPresent() || plan.entries().size() > plannedCount;
  }

  /**
   * The sender builds a pack of what is missing, so this node first makes sure that it is current.
   */
  private void reportMissing(QueueKey key, Arrival arrival, MissingContent missing) {
    arrival.confirmedPosition.ifPresentOrElse(
        position -> arrival.answer(position.toBuilder().setMissing(missing)),
        () ->
            readPosition(
                key,
                arrival,
                position -> {
                  arrival.confirmedPosition = Optional.of(position);
                  enqueueArrival(key, arrival);
                }));
  }

  private void handleResults(QueueKey key, CommitPlan plan, Iterator<CommandResult> results) {
    VersionVector applied = plan.received();
    Set<Arrival> accepted =
        new LinkedHashSet<>(Lists.transform(plan.entries(), CommitPlan.Entry::arrival));
    for (CommitPlan.Entry entry : plan.entries()) {
      CommandResult result = results.next();
      Arrival arrival = entry.arrival();
      if (result.hasRefusal() && accepted.remove(arrival)) {
        refuseArrival(key, arrival, result.getRefusal());
      } else if (accepted.contains(arrival)) {
        applied = arrival.steps.remove().addTo(applied);
        arrival.committedCount++;
      }
    }
    for (Arrival arrival : accepted) {
      if (arrival.steps.isEmpty()) {
        arrival.answer(DeliveryResult.newBuilder().setApplied(applied));
      } else {
        arrival.after = applied;
        arrival.confirmedPosition = Optional.empty();
        enqueueArrival(key, arrival);
      }
    }
  }

  private void refuseArrival(QueueKey key, Arrival arrival, Refusal refusal) {
    readPosition(
        key, arrival, position -> arrival.answer(position.toBuilder().setRefusal(refusal)));
  }

  private void readPosition(QueueKey key, Arrival arrival, Consumer<DeliveryResult> handler) {
    effects.add(new ReceiverEffect.ReadPosition(key.projectId(), expectResult(arrival, handler)));
  }

  /** Returns the result of an effect, whose failure becomes that of {@code arrival}. */
  private static <T> CompletableFuture<T> expectResult(Arrival arrival, Consumer<T> handler) {
    CompletableFuture<T> result = new CompletableFuture<>();
    var _ =
        result.whenComplete((value, failure) -> {
          if (failure == null) {
            handler.accept(value);
          } else {
            arrival.result.completeExceptionally(failure);
          }
        });
    return result;
  }
}
