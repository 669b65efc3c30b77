package dev.legate.core.stream;

import dev.legate.core.ProjectView;
import dev.legate.core.proto.Acknowledge;
import dev.legate.core.proto.StreamHead;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Evidence that the site {@code origin} was rolled back without a restore being announced. */
public record Divergence(String origin, String description) {
  /** Compares a peer's position and hash in each stream with the local log. */
  public static Optional<Divergence> find(ProjectView view, Acknowledge acknowledge) {
    LogView log = view.log();
    for (Map.Entry<String, StreamHead> entry :
        new TreeMap<>(acknowledge.getApplied().getHeadsMap()).entrySet()) {
      String stream = entry.getKey();
      String origin = Streams.getSite(stream);
      StreamHead head = entry.getValue();
      if (stream.equals(view.getOwnStream())
          && view.isAdmitted()
          && head.getSequence() > log.getAppliedSequence(stream)) {
        return Optional.of(
            new Divergence(
                origin,
                "%s was rolled back: its stream ends at record %d, but %s has record %d"
                    .formatted(
                        origin,
                        log.getAppliedSequence(stream),
                        acknowledge.getPeer(),
                        head.getSequence())));
      }
      if (!head.getHash().isEmpty()
          && log.findIndexEntry(origin, head.getSequence())
              .filter(local -> !local.getHash().equals(head.getHash()))
              .isPresent()) {
        return Optional.of(
            new Divergence(
                origin,
                "%s was rolled back: its record %d differs between %s and %s"
                    .formatted(origin, head.getSequence(), view.site(), acknowledge.getPeer())));
      }
    }
    return Optional.empty();
  }
}
