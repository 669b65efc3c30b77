package dev.legate.federation.stream;

import static dev.legate.core.RefusedException.requireAccepted;

import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.site.LocalSite;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;

/**
 * Collects peers' acknowledgements and stores them with one Raft entry for each shard. Losing them
 * in a crash only causes deliveries that the peer ignores.
 */
final class Acknowledgements {
  private final LocalSite site;
  private final ConcurrentMap<StreamKey, VersionVector> unstored = new ConcurrentHashMap<>();

  Acknowledgements(LocalSite site) {
    this.site = site;
  }

  void add(StreamKey key, VersionVector applied) {
    unstored.merge(key, applied, VersionVectors::merge);
  }

  /** Returns all that the peer has acknowledged, whether or not that is stored yet. */
  VersionVector getAcknowledged(StreamKey key) {
    // In this order, because an entry is removed only after it was stored.
    VersionVector recent = unstored.getOrDefault(key, VersionVector.getDefaultInstance());
    return VersionVectors.merge(
        site.readStale(key.projectId(), view -> view.log().getOutbox(key.peer()).getAcknowledged()),
        recent);
  }

  /** Puts records back into the outbox of a peer that lost them. */
  void rewind(StreamKey key, VersionVector applied) {
    unstored.remove(key);
    requireAccepted(site.cluster().submit(createCommand(key, applied, true)));
  }

  void flush() {
    Map<StreamKey, VersionVector> batch = Map.copyOf(unstored);
    if (batch.isEmpty()) {
      return;
    }
    try {
      site.cluster()
          .submitAll(
              batch.entrySet().stream()
                  .map(entry -> createCommand(entry.getKey(), entry.getValue(), false))
                  .toList());
    } finally {
      batch.forEach(unstored::remove);
    }
  }

  private Command createCommand(StreamKey key, VersionVector applied, boolean rewind) {
    return Command.newBuilder()
        .setProjectId(key.projectId())
        .setAcknowledge(
            Acknowledge.newBuilder()
                .setPeer(key.peer())
                .setApplied(applied)
                .setRewind(rewind)
                .setRecovering(site.isRecovering()))
        .build();
  }
}
