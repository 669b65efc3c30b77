package dev.legate.federation.stream;

import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import dev.legate.core.stream.LogView;
import dev.legate.federation.link.AdaptiveWindow;
import dev.legate.federation.stream.ProjectStream.Demand;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;

/**
 * Decides what one node sends to one peer, and when. Events go in and {@link Request}s come out. It
 * has no thread or clock and does no I/O itself, so the simulator runs it unchanged. Not
 * thread-safe.
 *
 * <p>Live deliveries leave at once. The files of live records come next, within the window. Backlog
 * gets the rest: streams that a user waits for share half of it, and otherwise the stream that has
 * sent the least goes first, so a large project cannot delay small ones.
 */
public final class Replicator {
  /** Bounds what one half of the backlog can catch up after the other had the window to itself. */
  private static final long MAX_LEAD_BYTES = 2 << 20;

  /** A faster link uses larger batches, of up to this many times the size of a part. */
  private static final int MAX_PARTS_PER_REQUEST = 32;

  /** The default heap allocates arrays of two parts or more as humongous objects. */
  private static final double MAX_PARTS_PER_CHUNK = 1.875;

  /** Bounds what the peer holds beyond the window. */
  private static final long MAX_UNCHARGED_BYTES = 16 << 20;

  private static final int MIN_REQUESTS_PER_WINDOW = 8;
  private static final int MIN_REQUESTS_PER_SECOND = 2;

  /** New records wait up to this long after the previous ones, so that they share a message. */
  private static final long LINGER_MILLIS = 10;

  /** {@code partBytes} is the size of a record's parts, and the least limit of other requests. */
  public record Settings(String peer, int partBytes, Duration acknowledgementInterval) {}

  /** The replicator's view of its site. */
  public interface Environment {
    /** Passes the project's log to {@code reader}, unless this node does not lead the project. */
    void readLog(long projectId, Consumer<LogView> reader);

    /** Returns whether {@code site} is the peer, or lies behind it. */
    boolean isReachedThroughPeer(String site);

    boolean isPeerPrimary();

    /** Reports the end of a request that used the window. */
    void countBytes(long costBytes);
  }

  /** A stream, with its keys in the queues. These change only while it is in none of them. */
  private static final class Entry {
    final long projectId;
    final ProjectStream stream;
    final Set<Charge> deliveryCharges = new LinkedHashSet<>();
    long sentBytes;
    long resumeMillis;

    Entry(long projectId, ProjectStream stream) {
      this.projectId = projectId;
      this.stream = stream;
    }
  }

  /** A request's share of the window. */
  private static final class Charge {
    final long byteCount;

    /** The part that the peer has stored, which has left the window. */
    long storedBytes;

    boolean released;

    Charge(long byteCount) {
      this.byteCount = byteCount;
    }

    long getHeldBytes() {
      return byteCount - storedBytes;
    }
  }

  private final Environment environment;
  private final StreamContext context;
  private final AdaptiveWindow window;
  private final Map<Long, Entry> entries = new HashMap<>();
  private final SequencedSet<Entry> changed = new LinkedHashSet<>();
  private final Set<Entry> appended = new LinkedHashSet<>();
  private final NavigableSet<Entry> paused = createQueue(entry -> entry.resumeMillis);
  private final NavigableSet<Entry> live = createQueue(entry -> entry.sentBytes);
  private final NavigableSet<Entry> urgent = createQueue(entry -> entry.sentBytes);
  private final NavigableSet<Entry> backlog = createQueue(entry -> entry.sentBytes);
  private long urgentLeadBytes;
  private long unchargedBytes;
  private long nextStoreMillis;
  private long lingerEndMillis;

  public Replicator(
      Settings settings, Environment environment, AdaptiveWindow window, StreamProgress progress) {
    this.environment = environment;
    this.context = new StreamContext(settings, environment, progress);
    this.window = window;
  }

  /** Sets the monotonic time of the events and polls that follow. */
  public void setTime(long nowMillis) {
    context.setTime(nowMillis);
  }

  /** Takes whether heartbeats show a queue in the link. */
  public void setLinkQueueing(boolean queueing) {
    window.setLinkQueueing(queueing);
  }

  /** Forgets what the peer has answered, because it may come back from a backup. */
  public void recordDisconnection() {
    context.discardAcknowledgements();
    entries
        .values()
        .forEach(entry -> {
          entry.stream.recordDisconnection();
          List.of(paused, live, urgent).forEach(queue -> queue.remove(entry));
          backlog.add(entry);
        });
  }

  /** Reports that a commit has just appended records from {@code position} on. */
  public void recordAppend(long projectId, long position) {
    Entry entry = getEntry(projectId);
    entry.stream.recordAppend(position);
    appended.add(entry);
  }

  /** Reports that a user waits for the records up to {@code position}. */
  public void expedite(long projectId, long position) {
    Entry entry = getEntry(projectId);
    entry.stream.expedite(position);
    changed.add(entry);
  }

  /** Reports an outbox that no commit announced: after a cut, an election or a rewind. */
  public void addOutbox(long projectId) {
    // Its log is read only when the window has room, which paces the start after a cut.
    if (!entries.containsKey(projectId)) {
      backlog.add(getEntry(projectId));
    }
  }

  public boolean hasStream(long projectId) {
    return entries.containsKey(projectId);
  }

  /** Returns, by project ID, the faults with which the peer refuses deliveries. */
  public Map<Long, String> listPeerFaults() {
    return Map.copyOf(
        Maps.filterValues(
            Maps.transformValues(entries, entry -> entry.stream.peerFault()),
            fault -> !fault.isEmpty()));
  }

  /** Returns the requests that may start now. The driver does not poll while the link is down. */
  public List<Request> poll() {
    List<Request> requests = new ArrayList<>();
    while (!paused.isEmpty() && paused.first().resumeMillis <= context.nowMillis()) {
      changed.add(paused.removeFirst());
    }
    if (!appended.isEmpty() && lingerEndMillis <= context.nowMillis()) {
      lingerEndMillis = context.nowMillis() + LINGER_MILLIS;
      changed.addAll(appended);
    }
    while (true) {
      if (context.recordBudget().canResumeProject()) {
        advanceStream(getEntry(context.recordBudget().takeWaitingProject()), Demand.IMMEDIATE)
            .ifPresent(requests::add);
      } else if (!changed.isEmpty()) {
        advanceStream(changed.removeFirst(), Demand.IMMEDIATE).ifPresent(requests::add);
      } else if (!window.hasRoom(context.nowMillis())) {
        break;
      } else if (!live.isEmpty()) {
        advanceStream(live.first(), Demand.WINDOW).ifPresent(requests::add);
      } else if (hasBacklog()) {
        boolean urgentTurn = backlog.isEmpty() || (!urgent.isEmpty() && urgentLeadBytes <= 0);
        advanceStream((urgentTurn ? urgent : backlog).first(), Demand.SPARE_WINDOW)
            .ifPresent(requests::add);
      } else {
        break;
      }
    }
    if (context.hasUnstoredAcknowledgements() && nextStoreMillis <= context.nowMillis()) {
      long dueMillis =
          context.nowMillis() + context.settings().acknowledgementInterval().toMillis();
      nextStoreMillis = Long.MAX_VALUE;
      requests.add(
          afterCompletion(context.storeAcknowledgements(), () -> nextStoreMillis = dueMillis));
    }
    return requests;
  }

  /** Returns when to poll again if no event comes first. */
  public long getNextPollMillis() {
    return Longs.min(
        appended.isEmpty() ? Long.MAX_VALUE : lingerEndMillis,
        paused.isEmpty() ? Long.MAX_VALUE : paused.first().resumeMillis,
        context.hasUnstoredAcknowledgements() ? nextStoreMillis : Long.MAX_VALUE);
  }

  /** Takes the stream's next request if {@code available} suffices, and otherwise queues it. */
  private Optional<Request> advanceStream(Entry entry, Demand available) {
    List.of(changed, appended, paused, live, urgent, backlog).forEach(queue -> queue.remove(entry));
    int partBytes = context.settings().partBytes();
    int requestBytes =
        Math.clamp(
            Math.max(
                window.sizeBytes() / MIN_REQUESTS_PER_WINDOW,
                window.bytesPerSecond() / MIN_REQUESTS_PER_SECOND),
            partBytes,
            MAX_PARTS_PER_REQUEST * partBytes);
    Demand demand = entry.stream.planRequest(requestBytes);
    if (demand == Demand.NONE || demand.compareTo(available) > 0) {
      Optional<Request> early = entry.stream.takeEarlyRequest();
      enqueueStream(entry, demand);
      return early.map(request -> resumeAfter(request, entry));
    }
    boolean wasUrgent = entry.stream.isUrgent();
    Request request =
        resumeAfter(
            entry.stream.takeRequest(
                Math.min(requestBytes, (int) (MAX_PARTS_PER_CHUNK * partBytes))),
            entry);
    changed.add(entry);
    if (request.effect() instanceof Effect.BuildClosure) {
      releaseWindow(entry);
    }
    if (demand == Demand.IMMEDIATE) {
      return Optional.of(request);
    }
    entry.sentBytes += request.costBytes();
    if (demand == Demand.SPARE_WINDOW) {
      updateUrgentLead(request.costBytes(), wasUrgent);
    }
    return Optional.of(chargeWindow(entry, request));
  }

  private Request resumeAfter(Request request, Entry entry) {
    return afterCompletion(
        request,
        () -> {
          if (entry.equals(entries.get(entry.projectId))) {
            changed.add(entry);
          }
        });
  }

  private void enqueueStream(Entry entry, Demand demand) {
    entry.resumeMillis = entry.stream.getResumeMillis();
    if (demand == Demand.WINDOW) {
      live.add(entry);
    } else if (demand == Demand.SPARE_WINDOW) {
      (entry.stream.isUrgent() ? urgent : backlog).add(entry);
    } else if (entry.stream.isFinished()) {
      entry.stream.close();
      entries.remove(entry.projectId);
    } else if (entry.resumeMillis > context.nowMillis()) {
      paused.add(entry);
    }
  }

  private void updateUrgentLead(long costBytes, boolean wasUrgent) {
    urgentLeadBytes =
        Math.clamp(
            urgentLeadBytes + (wasUrgent ? costBytes : -costBytes),
            -MAX_LEAD_BYTES,
            MAX_LEAD_BYTES);
  }

  /** The deliveries in flight wait at the peer for a closure, which needs the window itself. */
  private void releaseWindow(Entry entry) {
    for (Charge charge : entry.deliveryCharges) {
      if (!charge.released && unchargedBytes + charge.getHeldBytes() <= MAX_UNCHARGED_BYTES) {
        charge.released = true;
        unchargedBytes += charge.getHeldBytes();
        window.recordRequest(-charge.getHeldBytes());
      }
    }
  }

  private Request chargeWindow(Entry entry, Request request) {
    Charge charge = new Charge(request.costBytes());
    if (request.effect() instanceof Effect.Deliver) {
      entry.deliveryCharges.add(charge);
    }
    long startMillis = context.nowMillis();
    window.recordRequest(request.costBytes());
    return afterCompletion(
        new Request(
            request.effect(),
            request.costBytes(),
            byteCount -> releaseStoredBytes(entry, charge, byteCount),
            request.completion()),
        () -> {
          entry.deliveryCharges.remove(charge);
          if (charge.released) {
            unchargedBytes -= charge.getHeldBytes();
          } else {
            // The window adapts to the whole delivery, so that slow commits shrink it too.
            window.recordRequest(charge.storedBytes);
            window.recordReply(charge.byteCount, context.nowMillis() - startMillis);
          }
          environment.countBytes(request.costBytes());
        });
  }

  /** A delivery's commits take about as long again as its packs, and need no room in the link. */
  private void releaseStoredBytes(Entry entry, Charge charge, long byteCount) {
    if (!charge.released && entry.deliveryCharges.contains(charge)) {
      long storedBytes = Math.min(byteCount, charge.getHeldBytes());
      charge.storedBytes += storedBytes;
      window.recordRequest(-storedBytes);
    }
  }

  private boolean hasBacklog() {
    return !urgent.isEmpty() || !backlog.isEmpty();
  }

  private Entry getEntry(long projectId) {
    return entries.computeIfAbsent(
        projectId, _ -> new Entry(projectId, new ProjectStream(context, projectId)));
  }

  private static Request afterCompletion(Request request, Runnable action) {
    return new Request(
        request.effect(),
        request.costBytes(),
        request.progress(),
        request.completion().andThen(_ -> action.run()));
  }

  private static NavigableSet<Entry> createQueue(ToLongFunction<Entry> key) {
    return new TreeSet<>(Comparator.comparingLong(key).thenComparingLong(entry -> entry.projectId));
  }
}
