package dev.legate.server.webhook;

import static dev.legate.server.webhook.LocalEntries.deleteKey;
import static dev.legate.server.webhook.LocalEntries.putValue;

import com.google.protobuf.ByteString;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalWrite;
import dev.legate.server.webhook.proto.Delivery;
import dev.legate.server.webhook.proto.DeliveryCursor;
import dev.legate.server.webhook.proto.Webhook;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;

/**
 * One hook's deliveries in one project, at one snapshot. The methods that change the queue return a
 * command with a compare-and-set, so a deposed leader can neither duplicate nor skip an entry.
 */
final class DeliveryQueue {
  /** Beyond this count, events wait in the project's log, where they take no extra space. */
  private static final int MAX_PENDING_COUNT = 1000;

  private static final int RETAINED_COMPLETED_COUNT = 100;

  private final ProjectView project;
  private final String prefix;
  private final ApplicationOrder order;

  record Entry(Delivery delivery, ByteString payload) {}

  DeliveryQueue(ProjectView project, Webhook hook) {
    this.project = project;
    this.prefix = "webhook/" + hook.getId() + "/";
    this.order = new ApplicationOrder(project, prefix + "early/");
  }

  /** Returns the reader whose markers {@link #appendEntries} stores. */
  ApplicationOrder order() {
    return order;
  }

  DeliveryCursor getCursor() {
    return Messages.parse(
        DeliveryCursor.parser(), project.local().find(prefix + "cursor").orElse(ByteString.EMPTY));
  }

  boolean hasPending() {
    return getCursor().getLastDeliveryId() > getLastCompletedId();
  }

  boolean isFull() {
    return getCursor().getLastDeliveryId() - getLastCompletedId() >= MAX_PENDING_COUNT;
  }

  Optional<Entry> findFirstPending() {
    return findEntry(getLastCompletedId() + 1);
  }

  Optional<Entry> findEntry(long id) {
    return project
        .local()
        .find(formatDeliveryKey(id))
        .map(value ->
            new Entry(
                Messages.parse(Delivery.parser(), value),
                project.local().find(formatPayloadKey(id)).orElseThrow()));
  }

  /** Returns the pending and the retained completed deliveries, newest first. */
  List<Delivery> listDeliveries() {
    return project.local().list(prefix + "delivery/").values().stream()
        .map(value -> Messages.parse(Delivery.parser(), value))
        .toList()
        .reversed();
  }

  /** Appends {@code entries} with new IDs, and moves the cursor in the same commit. */
  Command appendEntries(List<Entry> entries, DeliveryCursor.Builder newCursor) {
    LocalWrite.Builder write = LocalWrite.newBuilder().addAllMutations(order.getMutations());
    long id = newCursor.getLastDeliveryId();
    for (Entry entry : entries) {
      Delivery delivery = entry.delivery().toBuilder().setId(++id).setPending(true).build();
      write.addMutations(putValue(formatDeliveryKey(id), delivery.toByteString()));
      write.addMutations(putValue(formatPayloadKey(id), entry.payload()));
    }
    ByteString cursor = newCursor.setLastDeliveryId(id).build().toByteString();
    return toCommand(
        write.addMutations(
            putValue(prefix + "cursor", cursor).setExpectedValue(getCursor().toByteString())));
  }

  /** Stores the result of an attempt on the first pending delivery. Reads nothing. */
  Command recordAttempt(Delivery before, Delivery after) {
    LocalWrite.Builder write =
        LocalWrite.newBuilder()
            .addMutations(
                putValue(formatDeliveryKey(after.getId()), after.toByteString())
                    .setExpectedValue(before.toByteString()));
    if (!after.getPending()) {
      long expiredId = after.getId() - RETAINED_COMPLETED_COUNT;
      write
          .addMutations(LocalEntries.incrementCounter(prefix + "completed", after.getId() - 1))
          .addMutations(deleteKey(formatDeliveryKey(expiredId)))
          .addMutations(deleteKey(formatPayloadKey(expiredId)));
    }
    return toCommand(write);
  }

  /** Moves the cursor past everything that has taken effect. */
  Command skipToEnd(long activatedAtMillis) {
    order.skipAppliedRecords();
    return appendEntries(
        List.of(),
        DeliveryCursor.newBuilder()
            .setLastDeliveryId(getCursor().getLastDeliveryId())
            .setActivatedAtMillis(activatedAtMillis)
            .setLogPosition(project.log().state().getPosition())
            .setProcessed(project.log().getApplied()));
  }

  Command deleteAll() {
    LocalWrite.Builder write = LocalWrite.newBuilder();
    project
        .local()
        .scan(
            prefix,
            ScanOrder.ASCENDING,
            (key, _) -> {
              write.addMutations(deleteKey(key));
              return true;
            });
    return toCommand(write);
  }

  private long getLastCompletedId() {
    return LocalEntries.readCounter(project.local(), prefix + "completed");
  }

  private Command toCommand(LocalWrite.Builder write) {
    return Command.newBuilder().setProjectId(project.projectId()).setLocalWrite(write).build();
  }

  private String formatDeliveryKey(long id) {
    return prefix + "delivery/" + HexFormat.of().toHexDigits(id);
  }

  private String formatPayloadKey(long id) {
    return prefix + "payload/" + HexFormat.of().toHexDigits(id);
  }
}
