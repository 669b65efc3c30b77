package dev.legate.testing.benchmark.workload;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Lists;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.cluster.TestUser;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.eclipse.jgit.lib.ObjectId;

/**
 * A project in which agents create and delete branches, while CI clones a main branch that moves.
 */
public final class BusyProject {
  private static final String MAIN = "refs/heads/main";
  private static final int MAX_REFS_PER_PUSH = 1000;

  /** Checking every object of every pack would saturate the clients' processors. */
  private static final int READS_PER_VERIFIED_PACK = 200;

  private record Branch(String name, ObjectId id, Remote creator) {}

  private final List<SyntheticProject> agents;
  private final List<SyntheticProject> readers;
  private final Remote mainRemote;
  private final SourceCommit base;
  private final String newBranchPrefix;
  private final AtomicInteger nextSuffix = new AtomicInteger();
  private final Queue<Branch> branches = new ConcurrentLinkedQueue<>();
  private final Set<String> deletedNames = ConcurrentHashMap.newKeySet();
  private final Map<ObjectId, Integer> mainVersions = new ConcurrentHashMap<>();
  private final AtomicInteger highestClonedVersion = new AtomicInteger();
  private SourceCommit mainTip;

  /**
   * Wraps {@code project}, whose main branch is at {@code base}.
   *
   * @param mainRemote the project at the primary, with the credentials of its administrator
   * @param newBranchPrefix the first component of the names of new branches
   */
  public BusyProject(
      SyntheticProject project,
      SourceCommit base,
      Remote mainRemote,
      List<TestUser> agents,
      List<TestUser> readers,
      String newBranchPrefix) {
    this.agents = agents.stream().map(project::withUser).toList();
    this.readers = readers.stream().map(project::withUser).toList();
    this.mainRemote = mainRemote;
    this.base = base;
    this.newBranchPrefix = newBranchPrefix;
    mainTip = base;
    mainVersions.put(base.id(), 0);
  }

  /** Creates {@code count} branches under the prefix of {@code site}, which later pushes delete. */
  public void addBranches(String site, int count) throws IOException {
    Remote remote = agents.getFirst().remote();
    List<RefCommand> commands =
        IntStream.range(0, count)
            .mapToObj(_ -> RefCommand.create(createName(site), base.id()))
            .toList();
    for (List<RefCommand> group : Lists.partition(commands, MAX_REFS_PER_PUSH)) {
      remote
          .createClient()
          .push(group, /* isAtomic= */ false, new PackBuilder().build(), List.of())
          .requireAcknowledged();
    }
    commands.forEach(command -> branches.add(new Branch(command.ref(), base.id(), remote)));
  }

  public synchronized void advanceMain() throws IOException {
    PackBuilder pack = new PackBuilder();
    SourceCommit commit =
        mainTip.createChild(pack, 0, "Merge a change", ThreadLocalRandom.current());
    mainVersions.put(commit.id(), mainVersions.size());
    GitExchange.push(mainRemote, new RefCommand(MAIN, mainTip.id(), commit.id()), pack.build());
    mainTip = commit;
  }

  /** Of five pushes, two create a branch, two delete the oldest one, and one updates a branch. */
  public void pushBranch() throws IOException {
    switch (ThreadLocalRandom.current().nextInt(5)) {
      case 0, 1 -> createBranch();
      case 2, 3 -> deleteBranch();
      default -> drawElement(agents).pushCommit(Dataset.drawBinaryBytes());
    }
  }

  /** Clones the tip of main, and throws if an earlier clone has received a later one. */
  public void cloneShallow() throws IOException {
    int minimumVersion = highestClonedVersion.get();
    Remote remote = drawElement(readers).remote();
    ObjectId tip = GitExchange.cloneShallow(remote);
    Integer version = mainVersions.get(tip);
    checkState(version != null && version >= minimumVersion, "main is stale: %s", tip);
    highestClonedVersion.accumulateAndGet(version, Math::max);
    if (version > 0 && isVerificationDue()) {
      remote
          .createClient()
          .fetchShallow(tip)
          .verify(id -> !id.equals(tip) && mainVersions.containsKey(id));
    }
  }

  /** Fetches a new commit, after a listing of either all branches or only its own. */
  public void fetchCommit() throws IOException {
    SyntheticProject reader = drawElement(readers);
    if (isVerificationDue()) {
      reader.fetchCommit();
    } else if (ThreadLocalRandom.current().nextBoolean()) {
      reader.fetchOnNewConnection();
    } else {
      reader.fetchOneBranch();
    }
  }

  /** Checks that {@code copy} has the result of each acknowledged creation and deletion. */
  public void verifyRefs(Remote copy) throws IOException {
    Map<String, ObjectId> refs = copy.createClient().listRefs("refs/heads/");
    branches.forEach(branch ->
        checkState(branch.id().equals(refs.get(branch.name())), "%s is missing", branch.name()));
    deletedNames.forEach(name -> checkState(!refs.containsKey(name), "%s is not deleted", name));
  }

  private void createBranch() throws IOException {
    PackBuilder pack = new PackBuilder();
    SourceCommit commit =
        base.createChild(
            pack, Dataset.drawBinaryBytes(), "Start a task", ThreadLocalRandom.current());
    Branch branch =
        new Branch(createName(newBranchPrefix), commit.id(), drawElement(agents).remote());
    GitExchange.push(branch.creator(), RefCommand.create(branch.name(), branch.id()), pack.build());
    branches.add(branch);
  }

  private void deleteBranch() throws IOException {
    Branch branch = branches.remove();
    GitExchange.push(
        branch.creator(),
        new RefCommand(branch.name(), branch.id(), ObjectId.zeroId()),
        new byte[0]);
    deletedNames.add(branch.name());
  }

  private String createName(String prefix) {
    return "refs/heads/%s/task-%d".formatted(prefix, nextSuffix.incrementAndGet());
  }

  private static boolean isVerificationDue() {
    return ThreadLocalRandom.current().nextInt(READS_PER_VERIFIED_PACK) == 0;
  }

  private static <T> T drawElement(List<T> elements) {
    return elements.get(ThreadLocalRandom.current().nextInt(elements.size()));
  }
}
