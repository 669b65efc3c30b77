package dev.legate.testing.benchmark.workload;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Lists;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.SmartHttpClient;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;
import org.jspecify.annotations.Nullable;

/** A generated project on one server, and the state that its acknowledged pushes imply. */
public final class SyntheticProject {
  private static final int MAX_REFS_PER_PUSH = 1000;

  private final Remote remote;
  private final List<Branch> branches;
  private final Zipf branchPopularity;

  private SyntheticProject(Remote remote, List<Branch> branches) {
    this.remote = remote;
    this.branches = branches;
    branchPopularity = new Zipf(branches.size());
  }

  /** Creates the branches {@code SITE/topic-N} at {@code base}, which the server already has. */
  public static SyntheticProject createBranches(
      Remote remote, SourceCommit base, String site, int branchCount) throws IOException {
    List<Branch> branches =
        IntStream.range(0, branchCount)
            .mapToObj(index -> new Branch("refs/heads/" + site + "/topic-" + index, base))
            .toList();
    for (List<Branch> group : Lists.partition(branches, MAX_REFS_PER_PUSH)) {
      List<RefCommand> commands =
          group.stream().map(branch -> RefCommand.create(branch.name, base.id())).toList();
      remote
          .createClient()
          .push(commands, /* isAtomic= */ false, new PackBuilder().build(), List.of())
          .requireAcknowledged();
    }
    return new SyntheticProject(remote, branches);
  }

  public Remote remote() {
    return remote;
  }

  /** Returns the same project and branches, reached with the credentials of {@code user}. */
  public SyntheticProject withUser(TestUser user) {
    return new SyntheticProject(new Remote(remote.urls(), user), branches);
  }

  /** Pushes one new commit to a branch that no other push is using. */
  public void pushCommit(int binaryBytes) throws IOException {
    var _ = measurePush(binaryBytes);
  }

  /** Like {@link #pushCommit}, and returns the time without that of building the pack. */
  public Duration measurePush(int binaryBytes) throws IOException {
    Branch branch = lockBranch();
    try {
      resolveUnconfirmedPush(branch);
      PackBuilder pack = new PackBuilder();
      SourceCommit parent = branch.tip;
      SourceCommit commit =
          parent.createChild(pack, binaryBytes, "Change a file", ThreadLocalRandom.current());
      RefCommand command = new RefCommand(branch.name, parent.id(), commit.id());
      branch.unconfirmedTip = commit;
      byte[] packBytes = pack.build();
      Stopwatch stopwatch = Stopwatch.createStarted();
      GitExchange.push(remote, command, packBytes);
      branch.unconfirmedTip = null;
      branch.tip = commit;
      branch.lastUpdate = command;
      return stopwatch.elapsed();
    } finally {
      branch.lock.unlock();
    }
  }

  /** Lists the branches and fetches the latest commit of one, as a CI job does. */
  public void fetchCommit() throws IOException {
    Branch branch = branches.get(branchPopularity.drawIndex());
    RefCommand update = branch.lastUpdate;
    SmartHttpClient client = remote.createClient();
    ObjectId advertisedId = client.listRefs("HEAD", "refs/heads/", "refs/tags/").get(branch.name);
    checkState(advertisedId != null, "%s is not advertised", branch.name);
    if (update != null) {
      checkState(!advertisedId.equals(update.oldId()), "%s is stale", branch.name);
      client
          .fetch(List.of(update.newId()), List.of(update.oldId()))
          .verify(id -> !id.equals(update.newId()));
    }
  }

  /** Like {@link #fetchCommit}, with the connection and all the requests that stock Git makes. */
  public void fetchOnNewConnection() throws IOException {
    Branch branch = branches.get(branchPopularity.drawIndex());
    GitExchange.fetch(remote, "refs/heads/", branch.name, Optional.ofNullable(branch.lastUpdate));
  }

  /** Like {@link #fetchOnNewConnection}, as {@code git fetch origin BRANCH}. */
  public void fetchOneBranch() throws IOException {
    Branch branch = branches.get(branchPopularity.drawIndex());
    GitExchange.fetch(remote, branch.name, branch.name, Optional.ofNullable(branch.lastUpdate));
  }

  /** Receives all that {@code tip} reaches, as a clone of one branch does. */
  public void cloneHistory(SourceCommit tip) throws IOException {
    GitExchange.cloneHistory(remote, tip.id());
  }

  /**
   * Checks that {@code copy} has the last acknowledged commit of each branch whose last push
   * succeeded.
   */
  public void verifyRefs(Remote copy) throws IOException {
    Map<String, ObjectId> refs = copy.createClient().listRefsForPush();
    for (Branch branch : branches) {
      checkState(
          branch.unconfirmedTip != null || branch.tip.id().equals(refs.get(branch.name)),
          "%s at %s is %s, expected %s",
          branch.name,
          copy.urls(),
          refs.get(branch.name),
          branch.tip.id());
    }
  }

  /** A failed push may have taken effect, and every later one would then have the wrong old ID. */
  private void resolveUnconfirmedPush(Branch branch) throws IOException {
    SourceCommit commit = branch.unconfirmedTip;
    if (commit != null
        && commit.id().equals(remote.createClient().listRefsForPush().get(branch.name))) {
      branch.tip = commit;
    }
  }

  private Branch lockBranch() {
    int preferredIndex = branchPopularity.drawIndex();
    for (int i = 0; i < branches.size(); i++) {
      Branch branch = branches.get((preferredIndex + i) % branches.size());
      if (branch.lock.tryLock()) {
        return branch;
      }
    }
    Branch branch = branches.get(preferredIndex);
    branch.lock.lock();
    return branch;
  }

  private static final class Branch {
    final String name;
    final Lock lock = new ReentrantLock();
    volatile SourceCommit tip;
    volatile @Nullable RefCommand lastUpdate;
    volatile @Nullable SourceCommit unconfirmedTip;

    Branch(String name, SourceCommit tip) {
      this.name = name;
      this.tip = tip;
    }
  }
}
