package dev.legate.testing.simulation;

import com.google.common.collect.Maps;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.RecordParts;
import dev.legate.federation.link.AdaptiveWindow;
import dev.legate.federation.stream.Effect;
import dev.legate.federation.stream.Receiver;
import dev.legate.federation.stream.ReceiverEffect;
import dev.legate.federation.stream.Replicator;
import dev.legate.federation.stream.Reply;
import dev.legate.federation.stream.Request;
import dev.legate.federation.stream.StreamProgress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Drives the real {@link Replicator} of one direction of a link. A crash discards this object. */
final class SimulatedStream implements Replicator.Environment {
  /** Makes the replicator's longest retry delay a few dozen steps. */
  static final int MILLIS_PER_STEP = 200;

  private static final int TIMEOUT_STEP_COUNT = 40;

  private final Installation installation;
  private final SimulatedSite sender;
  private final SimulatedSite receiver;
  private final Supplier<Receiver> nodes;
  private final Replicator replicator;
  private final Map<Request, Long> deadlinesByRequest = new LinkedHashMap<>();
  private final List<Integer> incarnations;
  private long announcedPosition;

  /** {@code nodes} chooses the node of the receiving site that takes each request. */
  SimulatedStream(
      Installation installation, SimulatedNetwork.Route route, Supplier<Receiver> nodes) {
    this.nodes = nodes;
    this.installation = installation;
    this.sender = route.sender();
    this.receiver = route.receiver();
    this.incarnations = listIncarnations();
    this.announcedPosition = sender.view().log().state().getPosition();
    this.replicator =
        new Replicator(
            new Replicator.Settings(
                receiver.name(), Installation.PART_BYTES, Duration.ofMillis(250)),
            this,
            new AdaptiveWindow(/* minBytes= */ 64 << 10, List.of()),
            new StreamProgress(Duration.ofMinutes(1)));
  }

  /** Fails the requests that have timed out, and sends new ones over {@code network}. */
  void runStep(SimulatedNetwork network, long step) {
    var route = new SimulatedNetwork.Route(sender, receiver);
    for (Request request : pollRequests(step)) {
      if (request.effect() instanceof Effect.StoreAcknowledgements) {
        runEffect(request.effect(), reply -> complete(request, reply));
      } else {
        BooleanSupplier isAccepted = route.captureIncarnations();
        network.sendDatagram(
            route,
            () -> {
              if (isAccepted.getAsBoolean() && isCurrent()) {
                runEffect(
                    request.effect(),
                    reply -> network.sendDatagram(route.reverse(), () -> complete(request, reply)));
              }
            });
      }
    }
  }

  /** Like {@link #runStep} on a link without faults. Returns whether the stream has work left. */
  boolean runHealthyStep(long step) {
    List<Request> requests = pollRequests(step);
    requests.forEach(request -> runEffect(request.effect(), reply -> complete(request, reply)));
    return !requests.isEmpty()
        || sender.view().log().getOutbox(receiver.name()).getPendingRecords() > 0;
  }

  /** A site restarts its streams when its link, or the incarnation of either end, changes. */
  boolean isCurrent() {
    return incarnations.equals(listIncarnations());
  }

  private List<Integer> listIncarnations() {
    return List.of(
        sender.restoreCount(),
        sender.identity().getIncarnation(),
        sender.topology().getIncarnation(receiver.name()));
  }

  @Override
  public void readLog(long projectId, Consumer<LogView> reader) {
    if (sender.view().log().isAdopted(sender.identity().getFirstIncarnation())) {
      reader.accept(sender.view().log());
    }
  }

  @Override
  public boolean isReachedThroughPeer(String site) {
    return site.equals(receiver.name());
  }

  @Override
  public boolean isPeerPrimary() {
    return !sender.topology().isPrimary();
  }

  @Override
  public void countBytes(long costBytes) {}

  private List<Request> pollRequests(long step) {
    replicator.setTime(step * MILLIS_PER_STEP);
    List.copyOf(Maps.filterValues(deadlinesByRequest, deadline -> deadline <= step).keySet())
        .forEach(
            request -> complete(request, new Reply.Failed("timed out", /* unreadable= */ false)));
    long position = sender.view().log().state().getPosition();
    if (position > announcedPosition) {
      replicator.recordAppend(SimulatedSite.PROJECT_ID, announcedPosition + 1);
      announcedPosition = position;
    }
    replicator.addOutbox(SimulatedSite.PROJECT_ID);
    List<Request> requests = replicator.poll();
    requests.forEach(request -> deadlinesByRequest.put(request, step + TIMEOUT_STEP_COUNT));
    return requests;
  }

  private void complete(Request request, Reply reply) {
    if (deadlinesByRequest.remove(request) != null) {
      request.completion().accept(reply);
    }
  }

  /** A request that fails at the receiver gets no reply, and times out. */
  private void runEffect(Effect effect, Consumer<Reply> completion) {
    var _ = startEffect(effect).thenAccept(completion);
  }

  private CompletableFuture<Reply> startEffect(Effect effect) {
    return switch (effect) {
      case Effect.Deliver deliver ->
          nodes
              .get()
              .receiveDelivery(
                  sender.name(),
                  SimulatedSite.PROJECT_ID,
                  deliver.readMessage(sender.view().log(), Installation.PART_BYTES))
              .thenApply(Reply.Delivered::new);
      case Effect.SendPart(long projectId, RecordPart part) ->
          nodes
              .get()
              .receiveCommand(
                  sender.name(),
                  Command.newBuilder().setProjectId(projectId).setStoreRecordPart(part).build(),
                  /* backlog= */ true)
              .thenApply(
                  _ -> new Reply.Stored(RecordParts.findNextMissingIndex(receiver.view(), part)));
      case Effect.SendSnapshot _ -> {
        installation.deliverNextRecord(sender, receiver);
        yield receiver.view().log().isAdopted(receiver.getWritingIncarnation())
            ? CompletableFuture.completedFuture(
                new Reply.Delivered(ReceiverEffect.ReadPosition.describePosition(receiver.view())))
            : new CompletableFuture<>();
      }
      case Effect.StoreAcknowledgements store -> {
        store
            .positions()
            .values()
            .forEach(position -> installation.acknowledge(sender, receiver, position));
        yield CompletableFuture.completedFuture(new Reply.Done());
      }
      case Effect.SendChunk _, Effect.BuildClosure _ ->
          throw new IllegalStateException("The workload has no objects: effect=" + effect);
    };
  }
}
