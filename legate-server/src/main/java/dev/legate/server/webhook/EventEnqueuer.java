package dev.legate.server.webhook;

import static dev.legate.core.RefusedException.requireAccepted;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.ProjectView;
import dev.legate.core.proto.Actor;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.stream.LogView;
import dev.legate.server.auth.Catalog;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.webhook.proto.Delivery;
import dev.legate.server.webhook.proto.DeliveryCursor;
import dev.legate.server.webhook.proto.Webhook;
import java.io.IOException;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Turns the records behind a hook's cursor into deliveries. */
final class EventEnqueuer {
  private static final Logger logger = LoggerFactory.getLogger(EventEnqueuer.class);

  private static final int MAX_RECORDS_PER_BATCH = 256;
  private static final int MAX_REFS_PER_RECORD = 500;
  private static final int BATCH_BYTES = 512 << 10;
  private static final int MAX_PAYLOAD_BYTES = 3 << 20;

  private final SiteCluster cluster;
  private final Catalog catalog;
  private final List<WebhookEvent.Source> sources;
  private final Clock clock;

  EventEnqueuer(
      SiteCluster cluster, Catalog catalog, List<WebhookEvent.Source> sources, Clock clock) {
    this.cluster = cluster;
    this.catalog = catalog;
    this.sources = sources;
    this.clock = clock;
  }

  /** Enqueues one batch, and returns whether the cursor moved. */
  boolean enqueueBatch(Project project, Webhook hook) throws IOException {
    try (ProjectHandle handle = cluster.read(project.getId())) {
      DeliveryQueue queue = new DeliveryQueue(handle.view(), hook);
      if (queue.isFull()) {
        return false;
      }
      DeliveryCursor.Builder cursor = queue.getCursor().toBuilder();
      if (cursor.getActivatedAtMillis() != hook.getActivatedAtMillis()) {
        cursor
            .setActivatedAtMillis(hook.getActivatedAtMillis())
            .setLogPosition(findStartPosition(handle.view(), hook))
            .clearEventIndex();
      }
      long trimmedPosition = handle.view().log().state().getTrimmedPosition();
      if (cursor.getLogPosition() < trimmedPosition) {
        cursor.setLogPosition(trimmedPosition).clearEventIndex();
      }
      List<DeliveryQueue.Entry> entries = readBatch(project, hook, handle, cursor);
      if (cursor.build().equals(queue.getCursor())) {
        return false;
      }
      requireAccepted(cluster.submit(queue.appendEntries(entries, cursor)));
      return true;
    }
  }

  /** Completes {@code event} with the fields that all events share. */
  DeliveryQueue.Entry createEntry(Project project, Webhook hook, Actor actor, WebhookEvent event) {
    GitHubJson json = new GitHubJson(hook.getBaseUrl(), hook.getSshBaseUrl());
    ObjectNode payload = event.payload();
    payload.set(
        "repository",
        json.renderRepository(project, catalog.view().requireAccount(project.getOwnerId())));
    payload.set(
        "sender",
        actor.getUserId() == 0
            ? payload.at("/repository/owner")
            : json.renderUser(actor.getUserId(), actor.getLogin()));
    Delivery delivery =
        Delivery.newBuilder()
            .setGuid(UUID.randomUUID().toString())
            .setEvent(event.name())
            .setAction(payload.path("action").asText())
            .setCreatedAtMillis(clock.millis())
            .build();
    return new DeliveryQueue.Entry(delivery, ByteString.copyFromUtf8(payload.toString()));
  }

  /** Advances {@code cursor} past the returned entries, which may be in the middle of a record. */
  private List<DeliveryQueue.Entry> readBatch(
      Project project, Webhook hook, ProjectHandle handle, DeliveryCursor.Builder cursor)
      throws IOException {
    LogView log = handle.view().log();
    long lastPosition =
        Math.min(log.state().getPosition(), cursor.getLogPosition() + MAX_RECORDS_PER_BATCH);
    List<DeliveryQueue.Entry> entries = new ArrayList<>();
    int batchBytes = 0;
    while (cursor.getLogPosition() < lastPosition) {
      ProjectRecord record = log.find(cursor.getLogPosition() + 1).orElseThrow().record();
      List<WebhookEvent> events = createEvents(project, hook, handle, record);
      for (int index = cursor.getEventIndex(); index < events.size(); index++) {
        if (batchBytes > BATCH_BYTES) {
          cursor.setEventIndex(index);
          return entries;
        }
        WebhookEvent event = events.get(index);
        if (hook.getEventsList().contains(event.name()) || hook.getEventsList().contains("*")) {
          DeliveryQueue.Entry entry = createEntry(project, hook, record.getActor(), event);
          if (entry.payload().size() > MAX_PAYLOAD_BYTES) {
            logger.warn(
                "Dropped an oversized event: hookId={}, event={}, bytes={}",
                hook.getId(),
                event.name(),
                entry.payload().size());
          } else {
            entries.add(entry);
            batchBytes += entry.payload().size();
          }
        }
      }
      cursor.setLogPosition(cursor.getLogPosition() + 1).clearEventIndex();
    }
    return entries;
  }

  private List<WebhookEvent> createEvents(
      Project project, Webhook hook, ProjectHandle handle, ProjectRecord record)
      throws IOException {
    List<WebhookEvent> events = new ArrayList<>();
    // An import or a mirror push must not start thousands of builds. GitHub has the same rule.
    if (record.getChangesList().stream().filter(Change::hasRef).count() <= MAX_REFS_PER_RECORD) {
      for (WebhookEvent.Source source : sources) {
        events.addAll(
            source.createEvents(
                new GitHubJson(hook.getBaseUrl(), hook.getSshBaseUrl()), project, handle, record));
      }
    }
    return events;
  }

  /**
   * Returns the position before the first record written since the hook's activation. Records of
   * other sites arrive late, so only an older record of this site ends the search.
   */
  private static long findStartPosition(ProjectView view, Webhook hook) {
    long startPosition = view.log().state().getPosition();
    for (long position = startPosition;
        position > view.log().state().getTrimmedPosition();
        position--) {
      ProjectRecord record = view.log().find(position).orElseThrow().record();
      if (record.getTimeMillis() >= hook.getActivatedAtMillis()) {
        startPosition = position - 1;
      } else if (record.getOrigin().equals(view.site())) {
        break;
      }
    }
    return startPosition;
  }
}
