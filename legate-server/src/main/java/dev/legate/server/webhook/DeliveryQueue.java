package dev.legate.server.webhook;

import static dev.legate.core.LocalEntries.deleteKey;
import static dev.legate.core.LocalEntries.putValue;
import static java.util.stream.Collectors.toCollection;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.legate.core.LocalEntries;
import dev.legate.core.Messages;
import dev.legate.core.ProjectView;
import dev.legate.core.kv.ScanOrder;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.LocalMutation;
import dev.legate.core.proto.LocalWrite;
import dev.legate.core.proto.VersionVector;
import dev.legate.server.webhook.proto.Delivery;
import dev.legate.server.webhook.proto.DeliveryCursor;
import dev.legate.server.webhook.proto.LogPoint;
import dev.legate.server.webhook.proto.Webhook;
import dev.legate.storage.pack.PurgedIds;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * One hook's deliveries in one project, at one snapshot. The methods that change the queue return a
 * command with a compare-and-set, so a deposed leader can neither duplicate nor skip an entry.
 *
 * <p>Deliveries complete in order, unless the receiver keeps rejecting one and accepts a later one
 * of another subject. The rejected one is then <i>overtaken</i>: it stays pending, and only the
 * later deliveries of its own subject wait for it. Those are <i>held</i> among the overtaken ones.
 */
public final class DeliveryQueue {
  static final String KEY_PREFIX = "webhook/";
  static final String DELIVERY_SEGMENT = "delivery/";
  static final String PAYLOAD_SEGMENT = "payload/";

  private static final String INHERITED_KEY = "inherited";
  private static final Pattern PROGRESS_KEY =
      Pattern.compile(KEY_PREFIX + "(\\d+)/(?:cursor|" + INHERITED_KEY + ")");

  /** Beyond this count, events wait in the project's log, where they take no extra space. */
  private static final int MAX_PENDING_COUNT = 1000;

  private static final int RETAINED_COMPLETED_COUNT = 100;
  private static final int MAX_LISTED_COUNT = 5000;
  private static final int MAX_DELETIONS_PER_COMMAND = 5000;

  private final ProjectView project;
  private final String prefix;
  private final ApplicationOrder order;

  public record Entry(Delivery delivery, ByteString payload) {}

  DeliveryQueue(ProjectView project, Webhook hook) {
    this(project, KEY_PREFIX + hook.getId() + "/");
  }

  private DeliveryQueue(ProjectView project, String prefix) {
    this.project = project;
    this.prefix = prefix;
    this.order = new ApplicationOrder(project, prefix + "early/");
  }

  /**
   * Returns the entries that tell the copy which replaces {@code former} what each hook has got.
   */
  static List<LocalMutation> listInheritedEntries(ProjectView former) {
    Set<String> prefixes = new TreeSet<>();
    former
        .local()
        .scan(
            KEY_PREFIX,
            ScanOrder.ASCENDING,
            (key, _) -> {
              Matcher matcher = PROGRESS_KEY.matcher(key);
              if (matcher.matches()) {
                prefixes.add(KEY_PREFIX + matcher.group(1) + "/");
              }
              return true;
            });
    return prefixes.stream()
        .map(prefix ->
            putValue(
                    prefix + INHERITED_KEY,
                    new DeliveryQueue(former, prefix).computeDeliveredPoint().toByteString())
                .build())
        .toList();
  }

  /** Returns the records whose events were delivered from the copies that this one has replaced. */
  LogPoint getInheritedPoint() {
    return Messages.parse(
        LogPoint.parser(), project.local().find(prefix + INHERITED_KEY).orElse(ByteString.EMPTY));
  }

  private LogPoint computeDeliveredPoint() {
    LogPoint.Builder point =
        LogPoint.newBuilder().setLogicalTime(project.log().state().getLogicalTime());
    getDelivered()
        .getHeadsMap()
        .forEach((stream, head) -> point.putSequences(stream, head.getSequence()));
    return ActivePeriods.mergePoints(getInheritedPoint(), point.build());
  }

  /** Returns records of which no event is still to be delivered. */
  private VersionVector getDelivered() {
    return hasPending() ? getCursor().getDelivered() : getCursor().getProcessed();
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
    return getCursor().getLastDeliveryId() > getLastCompletedId() || !listOvertaken().isEmpty();
  }

  /** Returns whether any event has yet to be enqueued or delivered. */
  boolean hasWork() {
    return hasPending() || !RecordReader.isAtEnd(project.log(), getCursor());
  }

  /** Like {@link #hasWork}, but disregards what waits behind a delivery from before the cutoff. */
  boolean hasWorkSince(long cutoffMillis) {
    Predicate<Delivery> isRecent = delivery -> delivery.getCreatedAtMillis() >= cutoffMillis;
    return streamRetriable().anyMatch(isRecent)
        || findFirst()
            .map(isRecent::test)
            .orElseGet(() -> !isFull() && !RecordReader.isAtEnd(project.log(), getCursor()));
  }

  boolean isFull() {
    long heldCount =
        listOvertaken().stream().filter(delivery -> delivery.getAttemptCount() == 0).count();
    return getCursor().getLastDeliveryId() - getLastCompletedId() + heldCount >= MAX_PENDING_COUNT;
  }

  /** Returns the first pending delivery that is not overtaken. */
  Optional<Delivery> findFirst() {
    return findDelivery(getLastCompletedId() + 1);
  }

  /**
   * Returns the command that sets the first delivery aside, if its subject has an overtaken one.
   */
  Optional<Command> holdFirst() {
    return findFirst()
        .filter(first -> listOvertakenSubjects().contains(first.getSubject()))
        .map(first -> {
          LocalWrite.Builder write = LocalWrite.newBuilder();
          markOvertaken(write, first);
          completeThrough(write, first.getId());
          return toCommand(write);
        });
  }

  /**
   * Returns a later delivery, whose result shows whether the receiver rejects only {@code first}.
   * It is the oldest of its subject. Each rejection selects the next such delivery, because several
   * payloads may be at fault.
   */
  Optional<Delivery> findProbe(Delivery first) {
    int probeIndex = first.getRejectionCount() - RetryPolicy.REJECTIONS_BEFORE_PROBE;
    if (probeIndex < 0) {
      return Optional.empty();
    }
    Set<String> subjects = listOvertakenSubjects();
    List<Delivery> candidates =
        LongStream.rangeClosed(first.getId(), getCursor().getLastDeliveryId())
            .mapToObj(this::findDelivery)
            .flatMap(Optional::stream)
            // A delivery of an earlier format may have any subject.
            .takeWhile(delivery -> !delivery.getSubject().isEmpty())
            .filter(delivery -> subjects.add(delivery.getSubject()))
            .filter(delivery -> delivery.getId() != first.getId())
            .toList();
    return candidates.isEmpty()
        ? Optional.empty()
        : Optional.of(candidates.get(probeIndex % candidates.size()));
  }

  Optional<Delivery> findDueOvertaken(long nowMillis) {
    return streamRetriable()
        .filter(delivery -> RetryPolicy.getDueMillis(delivery) <= nowMillis)
        .findFirst();
  }

  /** Returns the earliest time at which {@link #findDueOvertaken} finds a delivery. */
  OptionalLong findNextDueMillis() {
    return streamRetriable().mapToLong(RetryPolicy::getDueMillis).min();
  }

  /** Streams the oldest overtaken delivery of each subject. */
  private Stream<Delivery> streamRetriable() {
    Set<String> subjects = new HashSet<>();
    return listOvertaken().stream().filter(delivery -> subjects.add(delivery.getSubject()));
  }

  private Set<String> listOvertakenSubjects() {
    return listOvertaken().stream().map(Delivery::getSubject).collect(toCollection(HashSet::new));
  }

  /** Returns the overtaken deliveries, oldest first. */
  private List<Delivery> listOvertaken() {
    List<Long> ids = new ArrayList<>();
    project
        .local()
        .scan(
            prefix + "overtaken/",
            ScanOrder.ASCENDING,
            (_, id) -> ids.add(Long.valueOf(id.toStringUtf8())));
    return ids.stream().sorted().flatMap(id -> findDelivery(id).stream()).toList();
  }

  Optional<Delivery> findDelivery(long id) {
    return project
        .local()
        .find(formatDeliveryKey(id))
        .map(value -> Messages.parse(Delivery.parser(), value));
  }

  Entry loadEntry(Delivery delivery, PurgedIds purgedIds) {
    ByteString payload = project.local().find(formatPayloadKey(delivery.getId())).orElseThrow();
    return new Entry(delivery, PayloadRedactor.redactIfOutdated(delivery, payload, purgedIds));
  }

  /** Returns the pending and the retained completed deliveries, newest first. */
  List<Delivery> listDeliveries() {
    List<Delivery> deliveries = new ArrayList<>();
    project
        .local()
        .scan(
            prefix + DELIVERY_SEGMENT,
            ScanOrder.DESCENDING,
            (_, value) ->
                deliveries.add(Messages.parse(Delivery.parser(), value))
                    && deliveries.size() < MAX_LISTED_COUNT);
    return deliveries;
  }

  /** Appends {@code entries} with new IDs, and moves the cursor in the same commit. */
  Command appendEntries(List<Entry> entries, DeliveryCursor.Builder newCursor) {
    LocalWrite.Builder write = LocalWrite.newBuilder().addAllMutations(order.getMutations());
    long id = newCursor.getLastDeliveryId();
    for (Entry entry : entries) {
      Delivery delivery =
          entry.delivery().toBuilder()
              .setId(++id)
              .setPending(true)
              .setPayloadBytes(entry.payload().size())
              .build();
      write.addMutations(putValue(formatDeliveryKey(id), delivery.toByteString()));
      write.addMutations(putValue(formatPayloadKey(id), entry.payload()));
    }
    if (!entries.isEmpty()) {
      newCursor.setDelivered(getDelivered());
    }
    ByteString cursor = newCursor.setLastDeliveryId(id).build().toByteString();
    return toCommand(
        write.addMutations(
            putValue(prefix + "cursor", cursor).setExpectedValue(getCursor().toByteString())));
  }

  /** Stores the result of an attempt. A completed delivery overtakes the pending ones before it. */
  Command recordAttempt(Delivery before, Delivery after) {
    LocalWrite.Builder write =
        LocalWrite.newBuilder()
            .addMutations(
                putValue(formatDeliveryKey(after.getId()), after.toByteString())
                    .setExpectedValue(before.toByteString()));
    long completedId = getLastCompletedId();
    if (after.getId() <= completedId) {
      write.addMutations(deleteKey(formatOvertakenKey(before)));
      if (after.getPending()) {
        markOvertaken(write, after);
      } else if (after.getId() <= completedId - RETAINED_COMPLETED_COUNT) {
        deleteEntry(write, after);
      }
    } else if (!after.getPending()) {
      completeThrough(write, after.getId());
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

  List<Command> deleteAll() {
    List<LocalMutation> deletions = new ArrayList<>();
    project.local().scan(prefix, ScanOrder.ASCENDING, (key, _) -> deletions.add(deleteKey(key)));
    return Lists.partition(deletions, MAX_DELETIONS_PER_COMMAND).stream()
        .map(part -> toCommand(LocalWrite.newBuilder().addAllMutations(part)))
        .toList();
  }

  private void completeThrough(LocalWrite.Builder write, long lastId) {
    long completedId = getLastCompletedId();
    write.addMutations(LocalEntries.replaceCounter(prefix + "completed", completedId, lastId));
    for (long id = completedId + 1; id <= lastId; id++) {
      if (id < lastId) {
        findDelivery(id).ifPresent(delivery -> markOvertaken(write, delivery));
      }
      findDelivery(id - RETAINED_COMPLETED_COUNT)
          .filter(expired -> !expired.getPending())
          .ifPresent(expired -> deleteEntry(write, expired));
    }
  }

  private void markOvertaken(LocalWrite.Builder write, Delivery delivery) {
    write.addMutations(
        putValue(formatOvertakenKey(delivery), LocalEntries.encodeCounter(delivery.getId())));
  }

  private void deleteEntry(LocalWrite.Builder write, Delivery delivery) {
    write
        .addMutations(deleteKey(formatDeliveryKey(delivery.getId())))
        .addMutations(deleteKey(formatPayloadKey(delivery.getId())));
  }

  private long getLastCompletedId() {
    return LocalEntries.readCounter(project.local(), prefix + "completed");
  }

  private Command toCommand(LocalWrite.Builder write) {
    return Command.newBuilder().setProjectId(project.projectId()).setLocalWrite(write).build();
  }

  private String formatDeliveryKey(long id) {
    return prefix + DELIVERY_SEGMENT + HexFormat.of().toHexDigits(id);
  }

  private String formatPayloadKey(long id) {
    return prefix + PAYLOAD_SEGMENT + HexFormat.of().toHexDigits(id);
  }

  private String formatOvertakenKey(Delivery delivery) {
    return "%sovertaken/%016x/%016x"
        .formatted(prefix, RetryPolicy.getDueMillis(delivery), delivery.getId());
  }
}
