package dev.legate.server.git;

import com.google.common.collect.Lists;
import dev.legate.core.proto.CommandResult;
import dev.legate.federation.Federation;
import dev.legate.federation.PeerState;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;

/** Tells a developer where a push went. */
final class PushMessages {
  private final Federation federation;

  PushMessages(Federation federation) {
    this.federation = federation;
  }

  List<String> describeAcceptance(CommandResult result) {
    if (!result.getSite().equals(federation.site())) {
      return List.of(
          "Push forwarded to %s, the owning site, and saved there and in %s."
              .formatted(result.getSite(), federation.site()));
    }
    if (federation.isConnected(federation.primary())) {
      return List.of();
    }
    PeerState link = federation.getLinkTo(federation.primary());
    return List.of(
        "Push saved in %s and waiting for the link to %s, down since %s."
            .formatted(
                federation.site(), link.site(), link.since().truncatedTo(ChronoUnit.SECONDS)),
        "It will be delivered automatically; there is no need to push again.");
  }

  List<String> describeUrgentDelivery(Optional<String> receiver, List<PeerState> peers) {
    if (peers.isEmpty()) {
      return federation.peers().isEmpty()
          ? List.of()
          : List.of("Push saved, but only %s stores this project.".formatted(federation.site()));
    }
    return List.of(
        receiver
            .map(site -> "Push delivered to %s.".formatted(site))
            .orElse(
                "Push saved, but not yet confirmed by %s."
                    .formatted(String.join(" or ", Lists.transform(peers, PeerState::site)))));
  }
}
