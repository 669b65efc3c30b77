package dev.legate.testing.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.federation.proto.MissingContent;
import dev.legate.federation.stream.Receiver;
import dev.legate.federation.stream.ReceiverEffect;
import dev.legate.federation.stream.ReceiverEnvironment;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Function;

/** Drives the real {@link Receiver} of one node. A crash discards this object. */
final class SimulatedReceiver implements ReceiverEnvironment {
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(4);

  private final Installation installation;
  private final SimulatedSite site;
  private final Receiver receiver = new Receiver(this, WAIT_TIMEOUT);
  private final List<ReceiverEffect> effects = new ArrayList<>();
  private long step;

  SimulatedReceiver(Installation installation, SimulatedSite site) {
    this.installation = installation;
    this.site = site;
  }

  Receiver receiver() {
    return receiver;
  }

  /**
   * Runs effects in any order, fails some before or after they have acted, and leaves some for
   * later.
   */
  void runStep(long newStep, Random random) {
    recordProgress(newStep);
    while (!effects.isEmpty() && random.nextInt(4) > 0) {
      ReceiverEffect effect = effects.remove(random.nextInt(effects.size()));
      boolean failed =
          random.nextInt(32) == 0
              && effect.result().completeExceptionally(new OutcomeUnknownException("timed out"));
      if (!failed || random.nextBoolean()) {
        runEffect(effect);
      }
    }
  }

  void runHealthyStep(long newStep) {
    recordProgress(newStep);
    while (!effects.isEmpty()) {
      runEffect(effects.removeFirst());
    }
  }

  @Override
  public <T> T readProject(long projectId, Function<ProjectView, T> reader) {
    return reader.apply(site.view());
  }

  @Override
  public Optional<MissingContent> findMissing(
      long projectId, ObjectPayload payload, Set<ByteString> pendingIds) {
    return Optional.empty();
  }

  @Override
  public Command.Builder newCommand(long projectId) {
    return Command.newBuilder()
        .setProjectId(projectId)
        .setTimeMillis(step)
        .setIncarnation(site.getWritingIncarnation())
        .setCatalogVersion(Long.MAX_VALUE);
  }

  @Override
  public int getIncarnation(String peer) {
    return site.topology().getIncarnation(peer);
  }

  @Override
  public boolean isPurged(long projectId) {
    return false;
  }

  private void recordProgress(long newStep) {
    step = newStep;
    receiver.setTime(step * SimulatedStream.MILLIS_PER_STEP);
    receiver.recordProgress(SimulatedSite.PROJECT_ID);
    effects.addAll(receiver.poll());
  }

  private void runEffect(ReceiverEffect effect) {
    switch (effect) {
      case ReceiverEffect.StoreContent store -> store.result().complete(Empty.getDefaultInstance());
      case ReceiverEffect.Commit commit ->
          commit
              .result()
              .complete(
                  commit.commands().stream()
                      .map(command ->
                          installation.submitDelivery(site, command.toBuilder()).result())
                      .toList());
      case ReceiverEffect.ReadPosition read ->
          read.result().complete(ReceiverEffect.ReadPosition.describePosition(site.view()));
    }
    effects.addAll(receiver.poll());
  }
}
