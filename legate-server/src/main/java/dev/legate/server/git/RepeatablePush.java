package dev.legate.server.git;

import com.google.common.collect.Lists;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.CommandResult;
import dev.legate.core.proto.PushOutcome;
import dev.legate.core.proto.PushPart;
import dev.legate.core.proto.RefUpdate;
import dev.legate.core.proto.TruncatedGeneration;
import dev.legate.core.ref.RefView;
import dev.legate.core.request.RepeatableIds;
import dev.legate.core.request.RequestView;
import dev.legate.federation.Federation;
import dev.legate.server.proto.ProxyAttempt;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * A push of which Git or a load balancer may have sent several copies. All of them report the same
 * outcome; see {@link dev.legate.core.request.PushCopies}.
 */
final class RepeatablePush {
  private static final String UNCONFIRMED_COPY =
      "an equal push of yours took effect earlier, and this request cannot be told from a copy of it";

  /** For a push that only a proxying node can repeat. Its request ID identifies the copies. */
  private static final TruncatedGeneration ANY_GENERATION =
      TruncatedGeneration.newBuilder().setModulus(1).build();

  private final IncomingPush push;
  private final SiteLog cluster;
  private final Federation federation;
  private final PushPart identity;
  private final Map<String, Integer> indexesByRefName = new HashMap<>();
  private boolean hasUnconfirmedPart;

  static Optional<RepeatablePush> createIfRepeatable(
      IncomingPush push, SiteLog cluster, Federation federation) {
    boolean isProxied = push.origin().attempt() != ProxyAttempt.ONLY_ATTEMPT;
    return push.origin()
        .client()
        .findGeneration(push.request())
        .or(() -> Optional.of(ANY_GENERATION).filter(_ -> isProxied))
        .map(generation -> new RepeatablePush(push, generation, cluster, federation));
  }

  private RepeatablePush(
      IncomingPush push, TruncatedGeneration generation, SiteLog cluster, Federation federation) {
    this.push = push;
    this.cluster = cluster;
    this.federation = federation;
    Optional<String> relayingSite = push.origin().relayingSite();
    StringBuilder content =
        new StringBuilder(relayingSite.orElse(federation.site()))
            .append('\0')
            .append(push.access().principal().id());
    List<PushRequest.RefCommand> commands = push.request().commands();
    for (int index = 0; index < commands.size(); index++) {
      PushRequest.RefCommand command = commands.get(index);
      indexesByRefName.put(command.name(), index);
      content
          .append('\0')
          .append(command.oldId().name())
          .append(command.newId().name())
          .append(command.name());
    }
    push.request().options().forEach(option -> content.append('\n').append(option));
    if (generation.equals(ANY_GENERATION)) {
      content.append('\0').append(push.origin().requestId());
    }
    identity =
        PushPart.newBuilder()
            .setContentId(RepeatableIds.deriveId(content.toString()))
            .setGeneration(generation)
            .setRelayed(relayingSite.isPresent())
            .build();
  }

  /** Executes one command of the push, unless a copy has. */
  CommandResult executePart(Command command) {
    PushPart.Builder part = identity.toBuilder();
    for (RefUpdate update : command.getPush().getUpdatesList()) {
      part.addUpdateIndexes(Objects.requireNonNull(indexesByRefName.get(update.getName())));
    }
    Command.Builder identified = command.toBuilder().setPushPart(part);
    if (push.origin().attempt() != ProxyAttempt.ONLY_ATTEMPT) {
      // Both attempts number their commands from zero, but may split the push differently.
      List<String> names = Lists.transform(command.getPush().getUpdatesList(), RefUpdate::getName);
      identified.setRequestId(
          command.getRequestId() + "-" + RepeatableIds.deriveId(String.join(" ", names)));
    }
    CommandResult result = federation.execute(identified.build());
    if (result.getUnconfirmedCopy()) {
      hasUnconfirmedPart = true;
      throw new OutcomeUnknownException(UNCONFIRMED_COPY);
    }
    return result;
  }

  /** Stops all copies unless the report accepts every update, and adds what they have applied. */
  void settleReport(boolean canCommit) {
    if (identity.getGeneration().equals(ANY_GENERATION)
        && push.origin().attempt() == ProxyAttempt.FIRST_ATTEMPT) {
      return;
    }
    PushReport report = push.report();
    if (report.isFullyAccepted() || !canCommit) {
      report.markRefusalsUnknown();
      return;
    }
    Command request =
        push.access().newCommand(push.origin().requestId()).setPushPart(identity).build();
    try {
      // Closing also ends the generation, so that the user's next run counts as a new push.
      Optional<String> reason =
          report
              .findRefusal()
              .or(() -> Optional.of(UNCONFIRMED_COPY).filter(_ -> hasUnconfirmedPart));
      // Without either, the shard did not answer, and would not answer this commit.
      if (reason.isPresent() || hasUnansweredAttempt(request)) {
        federation.closePush(request, reason.orElse("the push timed out; try again"));

        reportAppliedParts(request);
      }
    } catch (RefusedException | OutcomeUnknownException e) {
      report.markRefusalsUnknown();
    }
  }

  private boolean hasUnansweredAttempt(Command request) {
    return cluster.readStale(
        request.getProjectId(), view -> view.requests().findUnanswered(request).isPresent());
  }

  private void reportAppliedParts(Command request) {
    try (ProjectHandle project = cluster.read(push.access().projectId())) {
      var reporter =
          new OutcomeReporter(push, project.view(), project.objects()::newReader, federation);
      RequestView requests = project.view().requests();
      RefView refs = push.access().getAliases(project.view()).refs();
      for (PushOutcome.AppliedPart part : requests.getPushOutcome(request).getAppliedPartsList()) {
        List<RefUpdate> updates =
            part.getUpdateIndexesList().stream()
                .map(push.request().commands()::get)
                .filter(command -> !push.report().isAccepted(command.name()))
                .map(RepeatablePush::toUpdate)
                .toList();
        if (updates.isEmpty()) {
          continue;
        }
        if (updates.stream()
            .allMatch(update -> requests.canAcknowledgeCopy(request, update, refs))) {
          reporter.onAccepted(updates, part.getResult());
        } else {
          reporter.onOutcomeUnknown(updates, new OutcomeUnknownException(UNCONFIRMED_COPY));
        }
      }
    }
  }

  private static RefUpdate toUpdate(PushRequest.RefCommand command) {
    return RefUpdate.newBuilder()
        .setName(command.name())
        .setNewId(command.isDeletion() ? "" : command.newId().name())
        .build();
  }
}
