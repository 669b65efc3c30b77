package dev.legate.testing.history;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.legate.testing.client.FetchedPack;
import dev.legate.testing.client.HttpStatusException;
import dev.legate.testing.client.PackBuilder;
import dev.legate.testing.client.PushReport;
import dev.legate.testing.client.RefCommand;
import dev.legate.testing.client.RemoteErrorException;
import dev.legate.testing.client.SyntheticCommit;
import dev.legate.testing.cluster.TestProject;
import dev.legate.testing.cluster.TestSite;
import dev.legate.testing.cluster.TestUser;
import dev.legate.testing.history.Action.Fetch;
import dev.legate.testing.history.Action.Push;
import dev.legate.testing.history.Action.ReadRef;
import dev.legate.testing.history.Action.ReadRefHistory;
import dev.legate.testing.history.ClientSession.NotAcknowledgedException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;

/** Pushes, reads and fetches a few branches that the clients of all sites compete for. */
final class BranchClient {
  /** Branch names change at this interval, which bounds their histories and repeats creation. */
  private static final Duration GENERATION_INTERVAL = Duration.ofSeconds(30);

  /** Gives each name one history. {@link NewBranchClient} covers provisional branches. */
  private static final String EXCLUSIVE_OPTION = "exclusive";

  private static final int SMALL_FILE_BYTES = 1024;

  /** Too large for a Raft entry. The last also exceeds Git's buffer, so its request is chunked. */
  private static final List<Integer> LARGE_FILE_SIZES =
      List.of(640 * 1024, 1000 * 1024, 1100 * 1024);

  private static final Pattern MISSING_OBJECT = Pattern.compile("(?i)not valid|missing|corrupt");

  private final ClientContext context;
  private final Workspace workspace;
  private final TestUser user;

  BranchClient(ClientContext context) {
    this.context = context;
    workspace = context.workspace();
    user = workspace.author();
  }

  /** Returns a name in a site's scope or in a shared one. Some conflict as directory and file. */
  String drawRef() {
    TestSite site = context.drawPercent(70) ? context.site() : context.drawSite();
    String prefix =
        context.drawPercent(50) ? getSharedPrefix() : "refs/heads/" + site.name() + "/g";
    String suffix = context.drawElement(List.of("a", "a", "a", "b", "b/c"));
    return prefix + getGeneration() + "-" + suffix;
  }

  /** Returns a prefix that Legate may move by itself, of another form in each generation. */
  String getSharedPrefix() {
    List<String> prefixes =
        List.of("shared/", "PAY-", user.login() + "/", "feature/PAY-", user.login() + "-");
    return "refs/heads/" + prefixes.get(Math.floorMod(getGeneration(), prefixes.size()));
  }

  byte[] drawFileContent() {
    return context.drawBytes(
        context.drawPercent(1) ? context.drawElement(LARGE_FILE_SIZES) : SMALL_FILE_BYTES);
  }

  void pushOneRef() {
    pushAndReadBack(List.of(drawRef()), this::drawFileContent);
  }

  void pushSmallCommit() {
    pushAndReadBack(List.of(drawRef()), () -> context.drawBytes(SMALL_FILE_BYTES));
  }

  void pushAtomically() {
    String ref = drawRef();
    // Independently drawn names often have different owners.
    String pairedRef = (context.drawPercent(70) ? ref : drawRef()) + "-pair";
    pushAndReadBack(List.of(ref, pairedRef), this::drawFileContent);
  }

  /** Creates {@code refs} at one new root commit. */
  void createBranches(TestProject project, List<String> refs) {
    PackBuilder pack = new PackBuilder();
    ObjectId id = SyntheticCommit.createRoot(pack, "data", context.drawBytes(64), "Start").id();
    List<RefCommand> commands = refs.stream().map(ref -> RefCommand.create(ref, id)).toList();
    sendPush(project, commands, pack, /* discardsCommits= */ false);
  }

  void fetchRef() {
    TestProject project = context.drawProject();
    Operation<ReadRef> read = readRef(project, drawRef());
    String ref = read.action().ref();
    String id = read.action().id();
    if (read.wasAcknowledged() && !id.equals(RefChange.ABSENT)) {
      ClientSession session = context.openSession(project);
      session.execute(new Fetch(ref, id, ""), () -> new Fetch(ref, id, findDefect(session, id)));
    }
  }

  void readRefHistory() {
    ClientSession session = context.openSession(context.drawProject());
    String ref = context.drawPercent(10) ? Workspace.PROTECTED_REF : drawRef();
    session.execute(
        new ReadRefHistory(ref, List.of(), 0),
        () -> ApiReads.readRefHistory(session.api(user), session.project(), ref));
  }

  Operation<ReadRef> readRef(TestProject project, String ref) {
    ClientSession session = context.openSession(project);
    return session.execute(
        new ReadRef(ref, ""),
        () -> {
          // The two advertisements are cached separately, so both are checked.
          Map<String, ObjectId> refs =
              context.drawPercent(20)
                  ? session.smartHttp(user).listRefsForPush()
                  : session.smartHttp(user).listRefs(ref);
          return new ReadRef(ref, refs.getOrDefault(ref, ObjectId.zeroId()).name());
        });
  }

  static PushReport requireAcknowledged(PushReport report) throws NotAcknowledgedException {
    if (!report.isAcknowledged()) {
      String reasons = report.rejections().values().toString();
      throw new NotAcknowledgedException(Outcome.ofRejection(reasons), reasons);
    }
    return report;
  }

  private long getGeneration() {
    return context.recorder().getElapsedNanos() / GENERATION_INTERVAL.toNanos();
  }

  private void pushAndReadBack(List<String> refs, Supplier<byte[]> drawContent) {
    TestProject project = context.drawProject();
    boolean discardsCommits = context.drawPercent(15);
    boolean isDeletion = discardsCommits && refs.size() == 1 && context.drawPercent(40);
    PackBuilder pack = new PackBuilder();
    List<RefCommand> commands = new ArrayList<>();
    for (String ref : refs) {
      Operation<ReadRef> read = readRef(project, ref);
      if (!read.wasAcknowledged()) {
        return;
      }
      ObjectId oldId = ObjectId.fromString(read.action().id());
      boolean exists = !oldId.equals(ObjectId.zeroId());
      ObjectId parentId = exists && !discardsCommits ? oldId : workspace.root().id();
      ObjectId newId =
          exists && isDeletion
              ? ObjectId.zeroId()
              : createCommit(pack, parentId, drawContent.get());
      commands.add(new RefCommand(ref, oldId, newId));
    }
    sendPush(project, commands, pack, discardsCommits);
  }

  /** Pushes, and then reads the first ref. */
  @CanIgnoreReturnValue
  Operation<Push> sendPush(
      TestProject project, List<RefCommand> commands, PackBuilder pack, boolean discardsCommits) {
    // Reading every history of a large push would take minutes. All nodes must agree on its refs.
    Stream<RefCommand> recorded = Stream.of(commands.getFirst(), commands.getLast()).distinct();
    Push push = new Push(recorded.map(BranchClient::toChange).toList(), discardsCommits);
    ClientSession session = context.openSession(project);
    Operation<Push> operation =
        session.execute(
            push,
            () -> {
              boolean isAtomic = commands.size() > 1;
              requireAcknowledged(
                  session
                      .smartHttp(user)
                      .push(commands, isAtomic, pack.build(), List.of(EXCLUSIVE_OPTION)));
              return push;
            });
    readRef(project, commands.getFirst().ref());
    return operation;
  }

  private ObjectId createCommit(PackBuilder pack, ObjectId parentId, byte[] content) {
    if (context.drawPercent(1)) {
      return createCommitWithExtremeDate(pack, parentId);
    }
    return new SyntheticCommit(parentId, workspace.root().files())
        .createChild(pack, "data", content, "Replace the data")
        .id();
  }

  /** Git accepts this date, but {@code Instant} cannot represent it. */
  private ObjectId createCommitWithExtremeDate(PackBuilder pack, ObjectId parentId) {
    String treeId = pack.addObject(Constants.OBJ_TREE, new byte[0]).name();
    String identity = "Test Author <author@example.com> 1790000000000000000 +0000";
    String commit =
        "tree %s\nparent %s\nauthor %s\ncommitter %s\n\n%s\n"
            .formatted(treeId, parentId.name(), identity, identity, context.drawUniqueName());
    return pack.addObject(Constants.OBJ_COMMIT, Constants.encode(commit));
  }

  private String findDefect(ClientSession session, String id) throws IOException {
    FetchedPack pack;
    try {
      pack = session.smartHttp(user).fetch(List.of(ObjectId.fromString(id)), List.of());
    } catch (RemoteErrorException | HttpStatusException e) {
      if (MISSING_OBJECT.matcher(e.toString()).find()) {
        return e.toString();
      }
      throw e;
    }
    try {
      pack.verify();
      return "";
    } catch (IOException e) {
      return e.toString();
    }
  }

  static RefChange toChange(RefCommand command) {
    return new RefChange(command.ref(), command.oldId().name(), command.newId().name());
  }
}
