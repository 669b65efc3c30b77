package dev.legate.testing.history;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds the history of one project. Operations run one after another unless stated otherwise. */
final class HistoryBuilder {
  static final String PRIMARY = "frankfurt";
  static final String REPLICA = "bangalore";
  static final String PROJECT = "acme/api";

  private final List<Operation<?>> operations = new ArrayList<>();
  private final List<Delivery> deliveries = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();
  private final Map<String, List<RefChange>> histories = new HashMap<>();
  private final List<ProjectState.Review> reviews = new ArrayList<>();
  private final List<ProjectState> laggingStates = new ArrayList<>();
  private long nowNanos;

  HistoryBuilder() {
    apply(new RefChange(Workspace.PROTECTED_REF, RefChange.ABSENT, "root"));
  }

  void acknowledge(String site, Action action) {
    add(site, action, Outcome.ACKNOWLEDGED);
  }

  void add(String site, Action action, Outcome outcome) {
    add(site, action, outcome, "");
  }

  void add(String site, Action action, Outcome outcome, String error) {
    operations.add(
        new Operation<>(
            site, site, Client.BUILT_IN, PROJECT, ++nowNanos, ++nowNanos, action, outcome, error));
  }

  /** Makes the next operation concurrent with the previous one. */
  void overlapNext() {
    nowNanos -= 2;
  }

  void duringCut(Runnable addOperations) {
    long startNanos = ++nowNanos;
    addOperations.run();
    faults.add(new Fault(Fault.Kind.CUT_LINK, "link", startNanos, ++nowNanos));
  }

  /** The endpoint of {@code servingSite} stands for a healthy node. */
  void duringNodeFault(String servingSite, Runnable addOperations) {
    long startNanos = ++nowNanos;
    addOperations.run();
    faults.add(
        new Fault(
            Fault.Kind.PAUSE_NODE,
            "node",
            startNanos,
            ++nowNanos,
            List.of(servingSite),
            List.of()));
  }

  /** The writes of {@code lostSite} may become orphans. */
  void duringFork(String lostSite, Runnable addOperations) {
    long startNanos = ++nowNanos;
    addOperations.run();
    Fault.Fork fork = new Fault.Fork(lostSite, startNanos, ++nowNanos);
    faults.add(
        new Fault(Fault.Kind.LOSE_PRIMARY, "node", startNanos, nowNanos, List.of(), List.of(fork)));
  }

  void duringPause(String node, Runnable addOperations) {
    long startNanos = ++nowNanos;
    addOperations.run();
    faults.add(new Fault(Fault.Kind.FREEZE_NODE, node, startNanos, ++nowNanos));
  }

  void duringFault(Fault.Kind kind, Runnable addOperations) {
    long startNanos = ++nowNanos;
    addOperations.run();
    faults.add(new Fault(kind, "node", startNanos, ++nowNanos));
  }

  void advanceClock(Duration duration) {
    nowNanos += duration.toNanos();
  }

  /** Appends to the final state. */
  void apply(RefChange... changes) {
    for (RefChange change : changes) {
      histories.computeIfAbsent(change.ref(), _ -> new ArrayList<>()).add(change);
    }
  }

  void addFinalReview(int number, String title, boolean merged, ProjectState.Comment... comments) {
    List<String> revisions = List.of("first");
    addFinalReview(
        new ProjectState.Review(
            number, title, merged, revisions, merged ? revisions : List.of(), List.of(comments)));
  }

  void addFinalReview(ProjectState.Review review) {
    reviews.add(review);
  }

  void deliverEvent(String deliveryId, RefChange change) {
    deliveries.add(new Delivery(REPLICA, PROJECT, deliveryId, change));
  }

  /** Makes the replica's final state miss everything that is applied afterwards. */
  void freezeReplica() {
    laggingStates.add(createState(REPLICA));
  }

  History build() {
    List<ProjectState> states = new ArrayList<>(laggingStates);
    states.addFirst(createState(PRIMARY));
    List<ProjectKey<String>> hooks =
        deliveries.isEmpty() ? List.of() : List.of(new ProjectKey<>(PROJECT, REPLICA));
    return new History(PRIMARY, operations, faults, hooks, deliveries, states);
  }

  private ProjectState createState(String node) {
    Map<String, String> refs = new HashMap<>();
    Map<String, List<RefChange>> copies = new HashMap<>();
    histories.forEach((ref, changes) -> {
      refs.put(ref, changes.getLast().newId());
      copies.put(ref, List.copyOf(changes));
    });
    refs.values().removeIf(RefChange.ABSENT::equals);
    return new ProjectState(node, PROJECT, 1, refs, copies, List.copyOf(reviews));
  }
}
