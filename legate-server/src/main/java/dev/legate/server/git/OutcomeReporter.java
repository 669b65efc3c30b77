package dev.legate.server.git;

import dev.legate.cluster.ProjectHandle;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.ProjectView;
import dev.legate.core.RefusedException;
import dev.legate.core.alias.AliasView;
import dev.legate.core.lease.Scopes;
import dev.legate.core.proto.BranchAlias;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.Refusal;
import dev.legate.federation.Federation;
import dev.legate.federation.PeerState;
import dev.legate.server.review.ReviewUploads;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.ObjectReader;

/** Enters the outcome of each submitted update in a push's report. */
final class OutcomeReporter implements PushOperation.Listener {
  /** Sends the push ahead of any backlog, and answers once the primary and a replica have it. */
  private static final String URGENT_OPTION = "urgent";

  private final IncomingPush push;
  private final PushReport report;
  private final PushAlternatives alternatives;
  private final Federation federation;
  private final PushMessages messages;

  /** Empty unless the push is urgent. */
  private final List<String> storingSites;

  OutcomeReporter(
      IncomingPush push, ProjectView view, Supplier<ObjectReader> readers, Federation federation) {
    this.push = push;
    this.federation = federation;
    report = push.report();
    alternatives = new PushAlternatives(push, view, readers, federation.site());
    messages = new PushMessages(federation);
    storingSites =
        push.request().options().contains(URGENT_OPTION) ? view.listStoringSites() : List.of();
  }

  @Override
  public void onAccepted(List<RefUpdate> updates, CommandResult result) {
    updates.forEach(update -> report.accept(update.getName()));
    report.addNewAliases(result.getNewAliasesList());
    report.addParagraph(messages.describeAcceptance(result));
    if (push.request().options().contains(URGENT_OPTION)) {
      deliverUrgently(updates, result);
    }
    if (result.getReviewsCount() > 0) {
      report.addParagraph(
          ReviewUploads.describeResults(
              result.getReviewsList(), push.origin().baseUrl() + "/" + push.access().fullName()));
    }
  }

  private void deliverUrgently(List<RefUpdate> updates, CommandResult result) {
    // A push that the primary sent or took as a forward is at two sites already.
    boolean forwarded = !result.getSite().equals(federation.site());
    if (forwarded && (federation.isPrimary() || result.getSite().equals(federation.primary()))) {
      return;
    }
    List<PeerState> peers =
        federation.peers().stream().filter(peer -> storingSites.contains(peer.site())).toList();
    Optional<String> receiver =
        peers.stream()
            .sorted(
                Comparator.comparing((PeerState peer) -> !peer.connected())
                    .thenComparing(PeerState::roundTripTime))
            .map(PeerState::site)
            .filter(federation.sites()::contains)
            .filter(site -> tryDeliver(site, updates, result))
            .findFirst();
    report.addParagraph(messages.describeUrgentDelivery(receiver, peers));
  }

  private boolean tryDeliver(String site, List<RefUpdate> updates, CommandResult result) {
    try {
      federation.synchronize(site, push.access().projectId(), listSubjects(updates, result));
      return true;
    } catch (RefusedException | OutcomeUnknownException e) {
      // The push is already accepted, and its stream will deliver it.
      return false;
    }
  }

  /** Waits for the claims of the push, so that the primary gets its branches under their names. */
  private String[] listSubjects(List<RefUpdate> updates, CommandResult result) {
    Set<String> names = updates.stream().map(RefUpdate::getName).collect(Collectors.toSet());
    try (ProjectHandle project =
        federation.readAfterClaims(
            push.access().projectId(), alias -> names.contains(alias.getName()))) {
      AliasView aliases = push.access().getAliases(project.view());
      return Stream.concat(
              names.stream()
                  .map(name -> aliases.findAlias(name).map(BranchAlias::getStoredRef).orElse(name)),
              result.getReviewsList().stream().map(review -> Scopes.ofReview(review.getNumber())))
          .toArray(String[]::new);
    }
  }

  @Override
  public void onRefused(RefUpdate update, Refusal refusal) {
    report.reject(update.getName(), refusal.getMessage());
    report.addParagraph(alternatives.suggestAlternative(update, refusal));
  }

  @Override
  public void onOutcomeUnknown(List<RefUpdate> updates, OutcomeUnknownException exception) {
    updates.forEach(update -> report.markUnknown(update.getName()));
    report.addParagraph(
        List.of(
            "The push may or may not take effect: " + exception.getMessage(),
            "It is safe to run the same command again."));
  }
}
