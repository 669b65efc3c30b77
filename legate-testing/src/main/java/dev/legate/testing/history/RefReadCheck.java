package dev.legate.testing.history;

import static java.util.Comparator.comparingLong;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import dev.legate.testing.history.Action.Fetch;
import dev.legate.testing.history.Action.Push;
import dev.legate.testing.history.Action.ReadRef;
import dev.legate.testing.history.Action.ReadRefHistory;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.stream.Collectors;

/** Reads of a ref are linearizable within a site, and every advertised commit can be fetched. */
final class RefReadCheck extends Check {
  /** Proof that the site had applied {@code version} updates when {@code operation} ended. */
  private record Observation(Operation<?> operation, int version) {}

  private final ListMultimap<ProjectKey<String>, Operation<Push>> pushesByRef =
      ArrayListMultimap.create();
  private final ListMultimap<ProjectKey<String>, Operation<ReadRefHistory>> historyReadsByRef =
      ArrayListMultimap.create();

  RefReadCheck(History history) {
    super(history);
  }

  @Override
  void run() {
    for (Operation<Push> push : history.selectAll(Push.class)) {
      push.action().changes().forEach(change -> pushesByRef.put(push.qualify(change.ref()), push));
    }
    for (Operation<ReadRefHistory> read : history.selectAcknowledged(ReadRefHistory.class)) {
      historyReadsByRef.put(read.qualify(read.action().ref()), read);
      checkPrefix(read);
    }
    history.selectAcknowledged(ReadRef.class).stream()
        .sorted(comparingLong(Operation::startNanos))
        .collect(
            Collectors.groupingBy(
                read -> List.of(read.site(), read.project(), read.action().ref())))
        .values()
        .forEach(this::checkLinearizable);
    history.selectAcknowledged(Fetch.class).forEach(this::checkComplete);
  }

  /** Checks the {@code reads} of one ref at one site, which are sorted by start time. */
  private void checkLinearizable(List<Operation<ReadRef>> reads) {
    Operation<ReadRef> first = reads.getFirst();
    String ref = first.action().ref();
    List<RefChange> changes = history.getReferenceState(first.project()).getHistory(ref);
    List<String> idsByVersion = new ArrayList<>(List.of(RefChange.ABSENT));
    changes.forEach(change -> idsByVersion.add(change.newId()));

    Queue<Observation> pending =
        new PriorityQueue<>(comparingLong(seen -> seen.operation().endNanos()));
    pending.addAll(listObservations(first.site(), first.qualify(ref), changes));
    Observation newest = new Observation(first, 0);
    for (Operation<ReadRef> read : reads) {
      while (!pending.isEmpty() && pending.element().operation().endedBefore(read)) {
        Observation observation = pending.remove();
        newest = observation.version() > newest.version() ? observation : newest;
      }
      String id = read.action().id();
      // Only absence recurs in a history. Its earliest admissible version constrains the least.
      int offset =
          idsByVersion
              .subList(Math.min(newest.version(), idsByVersion.size()), idsByVersion.size())
              .indexOf(id);
      int version = newest.version() + offset;
      if (!idsByVersion.contains(id)) {
        report(Promise.P4, "A read returned a value outside the ref's history", read);
      } else if (offset < 0 || (version > 0 && wasSentAfter(changes.get(version - 1), read))) {
        report(Promise.P4, "A read of a ref was stale", newest.operation(), read);
      } else {
        pending.add(new Observation(read, version));
      }
    }
  }

  private List<Observation> listObservations(
      String site, ProjectKey<String> ref, List<RefChange> changes) {
    List<Observation> observations = new ArrayList<>();
    for (Operation<Push> push : pushesByRef.get(ref)) {
      if (push.wasAcknowledged() && push.site().equals(site)) {
        for (RefChange change : push.action().changes()) {
          observations.add(new Observation(push, changes.indexOf(change) + 1));
        }
      }
    }
    for (Operation<ReadRefHistory> read : historyReadsByRef.get(ref)) {
      if (read.site().equals(site)) {
        observations.add(new Observation(read, read.action().changes().size()));
      } else if (site.equals(history.primarySite()) && !overlapsFailover(read)) {
        // A replica may call an update final only after the primary has applied it.
        observations.add(new Observation(read, read.action().finalCount()));
      }
    }
    return observations;
  }

  private boolean overlapsFailover(Operation<?> read) {
    return history.faults().stream()
        .anyMatch(fault -> fault.kind().movesPrimary() && fault.overlaps(read));
  }

  private boolean wasSentAfter(RefChange change, Operation<?> read) {
    return pushesByRef.get(read.qualify(change.ref())).stream()
        .filter(push -> push.action().changes().contains(change))
        .allMatch(read::endedBefore);
  }

  private void checkPrefix(Operation<ReadRefHistory> read) {
    List<RefChange> seen = read.action().changes();
    List<RefChange> all = history.getReferenceState(read.project()).getHistory(read.action().ref());
    if (seen.size() > all.size() || !all.subList(0, seen.size()).equals(seen)) {
      report(Promise.P4, "A site's history was not a prefix of the final one", read, all);
    }
  }

  private void checkComplete(Operation<Fetch> fetch) {
    String defect = fetch.action().defect();
    // A force push or a deletion can withdraw a commit between its advertisement and the fetch.
    boolean isExcused = defect.contains("not valid") && mayHaveBeenDiscarded(fetch);
    if (!defect.isEmpty() && !isExcused) {
      report(Promise.P7, "An advertised ref could not be fetched completely", fetch);
    }
  }

  private boolean mayHaveBeenDiscarded(Operation<Fetch> fetch) {
    String ref = fetch.action().ref();
    List<RefChange> laterChanges =
        history.getReferenceState(fetch.project()).getHistory(ref).stream()
            .dropWhile(change -> !change.oldId().equals(fetch.action().id()))
            .toList();
    return pushesByRef.get(fetch.qualify(ref)).stream()
        .filter(push -> push.action().discardsCommits() && !fetch.endedBefore(push))
        .anyMatch(push -> push.action().changes().stream().anyMatch(laterChanges::contains));
  }
}
