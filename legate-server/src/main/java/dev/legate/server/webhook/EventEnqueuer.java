package dev.legate.server.webhook;

import static dev.legate.core.RefusedException.requireAccepted;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import com.google.protobuf.ByteString;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteLog;
import dev.legate.cluster.concurrent.FailureIsolator;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.stream.LogView;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.catalog.ProjectStatisticsReader;
import dev.legate.server.http.Json;
import dev.legate.server.webhook.proto.Delivery;
import dev.legate.server.webhook.proto.DeliveryCursor;
import dev.legate.server.webhook.proto.Webhook;
import java.time.Clock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import org.eclipse.jgit.lib.Repository;

/** Turns the records behind a hook's cursor into deliveries. */
final class EventEnqueuer {

  private static final int BATCH_BYTES = 512 << 10;
  private static final int MAX_PAYLOAD_BYTES = 3 << 20;
  private static final int TRUNCATED_TEXT_LENGTH = 1024;

  private static final Duration CLAIM_POLL_INTERVAL = Duration.ofMillis(50);

  private final SiteLog cluster;
  private final Federation federation;
  private final Catalog catalog;
  private final HookStore hooks;
  private final List<WebhookEvent.Source> sources;
  private final FailureIsolator isolator;
  private final Clock clock;
  private final RecordReader reader;

  EventEnqueuer(
      SiteLog cluster,
      Federation federation,
      Catalog catalog,
      HookStore hooks,
      List<WebhookEvent.Source> sources,
      FailureIsolator isolator,
      Clock clock) {
    this.cluster = cluster;
    this.federation = federation;
    this.catalog = catalog;
    this.hooks = hooks;
    this.sources = sources;
    this.isolator = isolator;
    this.clock = clock;
    this.reader = new RecordReader(catalog);
  }

  /** Enqueues one batch, and returns the delay of the next one if records may remain. */
  Optional<Duration> enqueueBatch(Project project, Webhook hook) {
    try (ProjectHandle handle = cluster.read(project.getId())) {
      DeliveryQueue queue = new DeliveryQueue(handle.view(), hook);
      LogView log = handle.view().log();
      if (queue.isFull() || handle.view().isReplayingHistory()) {
        return Optional.empty();
      }
      DeliveryCursor.Builder cursor = queue.getCursor().toBuilder();
      if (cursor.getActivatedAtMillis() < hook.getActivatedAtMillis()) {
        // A deleted hook has no cursor either, and this node's copy of the hooks may be stale.
        if (!hooks.isActive(hook)) {
          return Optional.empty();
        }
        startCursor(cursor, log, project, hook);
        cursor.setActivePeriods(
            ActivePeriods.excludeRecords(cursor.getActivePeriods(), queue.getInheritedPoint()));
      }
      if (hook.getTargetId() != project.getId()
          && cursor.getTransferVersion() < project.getTransferVersion()) {
        // The project may have returned, with records that belong to another owner.
        skipTo(
            cursor,
            findPositionAfter(log, logged -> ProjectTransfers.isAppliedBefore(project, logged)));
        cursor.setTransferVersion(project.getTransferVersion());
      }
      if (!cursor.hasProcessed()) {
        deriveProcessed(cursor, log, project, hook);
      }
      Batch batch = new Batch(project, hook, handle, cursor);
      reader.readBatch(project, handle.view(), queue.order(), cursor, batch);
      if (cursor.build().equals(queue.getCursor())) {
        return Optional.of(CLAIM_POLL_INTERVAL).filter(_ -> batch.awaitsClaim);
      }
      requireAccepted(cluster.submit(queue.appendEntries(batch.entries, cursor)));
      return Optional.of(Duration.ZERO);
    }
  }

  /** Starts a cursor that the activation did not set, or that a restore has lost. */
  private void startCursor(
      DeliveryCursor.Builder cursor, LogView log, Project project, Webhook hook) {
    // A recovering site may still lack periods.
    catalog.requireSiteReadable();
    cursor.setActivePeriods(PeriodStore.readPeriods(catalog.syncSettings(), hook, project.getId()));
    // A hook that lacks periods gets all that a restored site has received since its backup.
    long startPosition =
        findPositionAfter(
            log,
            logged ->
                !hook.getHasAllPeriods()
                    && logged.getRetentionStartMillis() < hook.getActivatedAtMillis());
    if (cursor.getActivatedAtMillis() == 0) {
      cursor.setLogPosition(startPosition).clearEventIndex();
    } else if (!hook.getHasAllPeriods()) {
      skipTo(cursor, startPosition);
    }
    cursor.setActivatedAtMillis(hook.getActivatedAtMillis());
  }

  private static void skipTo(DeliveryCursor.Builder cursor, long position) {
    if (position > cursor.getLogPosition()) {
      cursor.setLogPosition(position).clearEventIndex().clearProcessed();
    }
  }

  /** Decides which of the records that the log lacks are done, for a cursor that has just moved. */
  private void deriveProcessed(
      DeliveryCursor.Builder cursor, LogView log, Project project, Webhook hook) {
    boolean isTransferred = cursor.getTransferVersion() > 0;
    if (hook.getHasAllPeriods() && cursor.hasActivePeriods() && !isTransferred) {
      cursor.setProcessed(ActivePeriods.getCommonStart(cursor.getActivePeriods()));
      return;
    }
    cursor
        .setProcessed(log.computeLoggedThrough(cursor.getLogPosition()))
        .setRebuildFromMillis(
            Math.max(
                hook.getHasAllPeriods() ? 0 : hook.getActivatedAtMillis(),
                isTransferred
                    ? ProjectTransfers.findLegacyTimeMillis(catalog.view(), project).orElse(0L)
                    : 0));
  }

  /**
   * Completes {@code event} with the fields that all events share.
   *
   * @param purgeDigest from before the creation of any reader that {@code event} uses
   */
  DeliveryQueue.Entry createEntry(
      Project project, Webhook hook, Actor actor, WebhookEvent event, long purgeDigest) {
    GitHubJson json = new GitHubJson(hook.getBaseUrl(), hook.getSshBaseUrl());
    ObjectNode payload = renderEvent(project, event);
    try (ProjectHandle handle = cluster.readStale(project.getId())) {
      payload.set(
          "repository",
          json.renderRepository(
              project,
              catalog.view().requireAccount(project.getOwnerId()),
              ProjectStatisticsReader.readLocal(handle.view(), handle.objects())));
    }
    payload.set(
        "sender",
        actor.getUserId() == 0
            ? payload.at("/repository/owner")
            : json.renderUser(actor.getUserId(), actor.getLogin()));
    // A site that is restored from a backup derives the same ID again.
    String identity =
        "%d/%d/%d/%s/%s"
            .formatted(
                hook.getId(),
                hook.getCreatedAtMillis(),
                project.getId(),
                event.name(),
                event.key());
    Delivery delivery =
        Delivery.newBuilder()
            .setGuid(UUID.nameUUIDFromBytes(identity.getBytes(UTF_8)).toString())
            .setEvent(event.name())
            .setAction(payload.path("action").asText())
            .setSubject(getSubject(event, payload))
            .setPurgeDigest(purgeDigest)
            .setCreatedAtMillis(clock.millis())
            .build();
    return new DeliveryQueue.Entry(delivery, encodePayload(payload));
  }

  private static String getSubject(WebhookEvent event, JsonNode payload) {
    return switch (event.name()) {
      case "push", "create", "delete" ->
          "ref " + Repository.shortenRefName(payload.path("ref").asText());
      case "status" -> "status " + payload.path("sha").asText();
      case "issue_comment" -> "review " + payload.at("/issue/number").asText();
      case "ping", "repository" -> event.name();
      default -> "review " + payload.at("/pull_request/number").asText();
    };
  }

  /** Keeps the fields before a failure, so that no event can stop those behind it. */
  private ObjectNode renderEvent(Project project, WebhookEvent event) {
    ObjectNode payload = Json.object();
    String item = "%s %s in project %d".formatted(event.name(), event.key(), project.getId());
    return switch (isolator.runTask(item, () -> event.payload().putFields(payload))) {
      case SUCCEEDED -> payload;
      case FAILED -> payload.put("truncated", true);
      case POSTPONED -> throw new RefusedException(Code.UNAVAILABLE, "cannot render " + item);
    };
  }

  /** Shortens a payload that would not fit in one command, keeping its refs and IDs. */
  private static ByteString encodePayload(ObjectNode payload) {
    ByteString encoded = ByteString.copyFromUtf8(payload.toString());
    if (encoded.size() <= MAX_PAYLOAD_BYTES) {
      return encoded;
    }
    if (payload.has("commits")) {
      payload.putArray("commits");
    }
    return ByteString.copyFromUtf8(truncateTexts(payload.put("truncated", true)).toString());
  }

  private static JsonNode truncateTexts(JsonNode node) {
    if (node.isTextual()) {
      return TextNode.valueOf(Ascii.truncate(node.asText(), TRUNCATED_TEXT_LENGTH, "..."));
    }
    if (node.isArray()) {
      return Json.array().addAll(node.valueStream().map(EventEnqueuer::truncateTexts).toList());
    }
    node.properties().forEach(field -> field.setValue(truncateTexts(field.getValue())));
    return node;
  }

  /** The entries of one command. It may end in the middle of a record. */
  private final class Batch implements RecordReader.RecordConsumer {
    private final Project project;
    private final Webhook hook;
    private final ProjectHandle handle;
    private final DeliveryCursor.Builder cursor;
    private final List<DeliveryQueue.Entry> entries = new ArrayList<>();
    private final long purgeDigest;
    private int byteCount;
    private boolean awaitsClaim;

    Batch(Project project, Webhook hook, ProjectHandle handle, DeliveryCursor.Builder cursor) {
      this.project = project;
      this.hook = hook;
      this.handle = handle;
      this.cursor = cursor;
      this.purgeDigest = handle.objects().getPurgedIds().computeDigest();
    }

    @Override
    public boolean consumeRecords(List<ProjectRecord> records, boolean rebuilt) {
      ClaimedNames names = new ClaimedNames(handle.view(), cursor);
      awaitsClaim = names.mustAwaitClaim(records, federation, clock.millis());
      if (awaitsClaim) {
        return false;
      }
      int index = -1;
      for (ProjectRecord record : records) {
        if (!ActivePeriods.containsRecord(cursor.getActivePeriods(), record)
            || handle.view().precedesSubscription(record)
            || (hook.getTargetId() != project.getId()
                && ProjectTransfers.belongsToFormerOwner(
                    catalog.view(), project, handle.view(), record))) {
          continue;
        }
        for (WebhookEvent event :
            createEvents(project, hook, handle, rebuilt ? record : names.renameBranches(record))) {
          if (++index < cursor.getEventIndex() || !isSubscribed(hook, event)) {
            continue;
          }
          if (byteCount > BATCH_BYTES) {
            cursor.setEventIndex(index);
            return false;
          }
          DeliveryQueue.Entry entry =
              createEntry(
                  project,
                  hook,
                  record.getActor(),
                  rebuilt ? event.markRebuilt() : event,
                  purgeDigest);
          entries.add(entry);
          byteCount += entry.payload().size();
        }
      }
      names.updateCursor();
      return true;
    }
  }

  private static boolean isSubscribed(Webhook hook, WebhookEvent event) {
    return hook.getEventsList().contains(event.name()) || hook.getEventsList().contains("*");
  }

  private List<WebhookEvent> createEvents(
      Project project, Webhook hook, ProjectHandle handle, ProjectRecord record) {
    List<WebhookEvent> events = new ArrayList<>();

    for (WebhookEvent.Source source : sources) {
      events.addAll(
          source.createEvents(
              new GitHubJson(hook.getBaseUrl(), hook.getSshBaseUrl()), project, handle, record));
    }
    return events;
  }

  /** Returns the position of the last of the leading entries that match {@code isSkipped}. */
  private static long findPositionAfter(LogView log, Predicate<LoggedRecord> isSkipped) {
    AtomicLong position = new AtomicLong(log.state().getTrimmedPosition());
    log.scan(
        1,
        logged -> {
          if (!isSkipped.test(logged)) {
            return false;
          }
          position.set(logged.position());
          return true;
        });
    return position.get();
  }
}
