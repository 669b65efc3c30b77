package dev.legate.server.gerrit;

import dev.legate.cluster.SiteCluster;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.review.ReviewLimits;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Principal;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.server.merge.MergeChecker;
import dev.legate.server.merge.MergeService;
import dev.legate.server.review.ReviewServices;
import dev.legate.server.search.ReviewSearch;
import dev.legate.storage.admission.Admission;
import java.io.IOException;
import java.util.List;
import picocli.CommandLine;

/** Runs the commands that start with {@code gerrit}. Create it before the cluster starts. */
public final class GerritCommands {
  /** Clients select their syntax by this number. */
  private static final String VERSION = "3.9.0";

  private static final int MAX_COMMAND_LENGTH = 100_000;

  private final SiteCluster cluster;
  private final Federation federation;
  private final CatalogModule catalog;
  private final Admission admission;
  private final ChangeFinder finder;
  private final ProjectCalls calls;
  private final AppliedRecords appliedRecords;

  public GerritCommands(
      SiteCluster cluster,
      Federation federation,
      CatalogModule catalog,
      ReviewServices services,
      MergeChecker checker,
      MergeService merges,
      ReviewSearch search,
      Admission admission,
      String baseUrl) {
    this.cluster = cluster;
    this.federation = federation;
    this.catalog = catalog;
    this.admission = admission;
    finder = new ChangeFinder(search);
    appliedRecords = new AppliedRecords(cluster);
    var renderer = new ChangeRenderer(catalog.catalog(), services, checker, baseUrl);
    calls =
        new ProjectCalls(
            cluster,
            federation,
            catalog,
            admission,
            services.store(),
            renderer,
            new EventReader(federation, renderer),
            new PatchSetReviewer(services, merges));
  }

  /** {@code commandLine} lacks the word {@code gerrit}. */
  public void execute(
      String commandLine, Principal principal, String requestId, GerritClient client)
      throws IOException {
    ReviewLimits.checkCount("characters in the command", commandLine.length(), MAX_COMMAND_LENGTH);
    if (principal.isDeployKey()) {
      throw new RefusedException(
          Code.FORBIDDEN, "a deploy key gives access only to Git and LFS; use a user's key");
    }
    List<String> words = CommandWords.split(commandLine);
    String name = words.isEmpty() ? "" : words.getFirst();
    String[] arguments = words.stream().skip(1).toArray(String[]::new);
    switch (name) {
      case "version" -> client.printLine("gerrit version " + VERSION);
      case "stream-events" ->
          new EventStream(cluster, federation, catalog, appliedRecords, calls, principal, client)
              .run(parseOptions(new EventStream.Options(), arguments));
      case "query" -> {
        try (var _ = admission.startRequest(principal.login(), 0)) {
          parseOptions(new QueryCommand(), arguments)
              .run(finder, calls, catalog.authorizer(), principal, client);
        }
      }
      case "review" -> {
        try (var _ = admission.startRequest(principal.login(), 0)) {
          parseOptions(new ReviewOptions(), arguments)
              .run(finder, calls, catalog.authorizer(), principal, requestId);
        }
      }
      default ->
          throw new RefusedException(
              Code.INVALID,
              "the supported gerrit commands are query, review, stream-events and version");
    }
  }

  private static <T> T parseOptions(T options, String[] arguments) {
    try {
      new CommandLine(options)
          // An argument must never name a file of the server.
          .setExpandAtFiles(false)
          .setCaseInsensitiveEnumValuesAllowed(true)
          .setAllowOptionsAsOptionParameters(true)
          .parseArgs(arguments);
      return options;
    } catch (CommandLine.ParameterException e) {
      throw new RefusedException(Code.INVALID, String.valueOf(e.getMessage()));
    }
  }
}
