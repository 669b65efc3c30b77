package dev.legate.testing.simulation;

import com.google.common.collect.Maps;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.RecordParts;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.DeliveryResult;
import dev.legate.federation.stream.Effect;
import dev.legate.federation.stream.Replicator;
import dev.legate.federation.stream.Reply;
import dev.legate.federation.stream.Request;
import dev.legate.federation.stream.StreamProgress;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** Drives the real {@link Replicator} of one direction of a link. A crash discards this object. */
final class SimulatedStream implements Replicator.Environment {
  /** Makes the replicator's longest retry delay a few dozen steps. */
  private static final int MILLIS_PER_STEP = 200;

  private static final int TIMEOUT_STEP_COUNT = 40;

  private final Installation installation;
  private final SimulatedSite sender;
  private final SimulatedSite receiver;
  private final Replicator replicator;
  private final Map<Request, Long> deadlinesByRequest = new LinkedHashMap<>();
  private long announcedPosition;

  SimulatedStream(Installation installation, SimulatedNetwork.Route route) {
    this.installation = installation;
    this.sender = route.sender();
    this.receiver = route.receiver();
    this.announcedPosition = sender.view().log().state().getPosition();
    this.replicator =
        new Replicator(
            new Replicator.Settings(
                receiver.name(),
                Installation.PART_BYTES,
                /* minWindowBytes= */ 256 << 10,
                Duration.ofMillis(250)),
            this,
            new StreamProgress(Duration.ofMinutes(1)));
  }

  /** Fails the requests that have timed out, and sends new ones over {@code network}. */
  void runStep(SimulatedNetwork network, long step) {
    var route = new SimulatedNetwork.Route(sender, receiver);
    for (Request request : pollRequests(step)) {
      if (request.effect() instanceof Effect.StoreAcknowledgements) {
        complete(request, runEffect(request.effect()));
      } else {
        network.sendDatagram(
            route,
            () -> {
              Reply reply = runEffect(request.effect());
              network.sendDatagram(route.reverse(), () -> complete(request, reply));
            });
      }
    }
  }

  /** Like {@link #runStep} on a link without faults. Returns whether the stream has work left. */
  boolean runHealthyStep(long step) {
    List<Request> requests = pollRequests(step);
    requests.forEach(request -> complete(request, runEffect(request.effect())));
    return !requests.isEmpty()
        || sender.view().log().getOutbox(receiver.name()).getPendingRecords() > 0;
  }

  void recordDisconnection() {
    replicator.recordDisconnection();
  }

  @Override
  public void readLog(long projectId, Consumer<LogView> reader) {
    reader.accept(sender.view().log());
  }

  @Override
  public boolean isReachedThroughPeer(String site) {
    return site.equals(receiver.name());
  }

  @Override
  public void countBytes(long costBytes, boolean backlog) {}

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

  private Reply runEffect(Effect effect) {
    return switch (effect) {
      case Effect.Deliver deliver -> {
        deliver
            .batch()
            .records()
            .forEach(logged -> installation.applyRecord(sender, receiver, logged));
        yield createResult(
            VersionVectors.covers(
                receiver.getReceived(), deliver.batch().records().getLast().record()));
      }
      case Effect.SendPart send -> {
        installation.submitDelivery(receiver, Command.newBuilder().setStoreRecordPart(send.part()));
        yield new Reply.Stored(RecordParts.findNextMissingIndex(receiver.view(), send.part()));
      }
      case Effect.SendSnapshot _ -> {
        installation.deliverNextRecord(sender, receiver);
        yield createResult(/* accepted= */ true);
      }
      case Effect.StoreAcknowledgements store -> {
        store
            .positions()
            .values()
            .forEach(
                applied -> installation.acknowledge(sender, receiver, applied, store.rewind()));
        yield new Reply.Done();
      }
      case Effect.SendChunk _, Effect.BuildClosure _ ->
          throw new IllegalStateException("The workload has no objects: effect=" + effect);
    };
  }

  private Reply createResult(boolean accepted) {
    DeliveryResult.Builder result = DeliveryResult.newBuilder().setApplied(receiver.getReceived());
    if (!accepted) {
      result.getRefusalBuilder().setCode(Code.STREAM_GAP);
    }
    return new Reply.Delivered(result.build());
  }
}
