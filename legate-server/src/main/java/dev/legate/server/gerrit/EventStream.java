package dev.legate.server.gerrit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.legate.cluster.NodeAddress;
import dev.legate.cluster.SiteCluster;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.RefusedException;
import dev.legate.core.catalog.CatalogNames;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.proto.Credential;
import dev.legate.server.catalog.CatalogModule;
import dev.legate.server.gerrit.proto.JournalCursor;
import dev.legate.server.gerrit.proto.JournalPage;
import dev.legate.server.gerrit.proto.ProjectRequest;
import dev.legate.server.gerrit.proto.ProjectResponse;
import dev.legate.server.gerrit.proto.RecordEvents;
import dev.legate.server.http.Json;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/**
 * One session of {@code gerrit stream-events}. It learns from all nodes which projects have
 * changed, and reads their logs from its own position in each.
 */
final class EventStream {
  private static final Logger logger = LoggerFactory.getLogger(EventStream.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);
  private static final Duration KEEPALIVE_INTERVAL = Duration.ofSeconds(10);

  /** A project that stays unreadable for this long ends the stream, so the client notices. */
  private static final Duration READ_TIMEOUT = Duration.ofMinutes(1);

  private static final int MAX_CONCURRENT_READS = 16;
  private static final int MAX_OMITTED_NAME_COUNT = 100;

  /** The command's options. */
  static final class Options {
    @Option(names = {"--subscribe", "-s"})
    Set<String> types = new HashSet<>();
  }

  private record EarlyRecord(long projectId, String key) {}

  private record Page(long projectId, Optional<ProjectResponse> response) {}

  private final SiteCluster cluster;
  private final Federation federation;
  private final CatalogModule catalog;
  private final AppliedRecords appliedRecords;
  private final ProjectCalls calls;
  private final Credential credential;
  private final GerritClient client;
  private final Map<String, JournalCursor> cursorsByNode = new ConcurrentHashMap<>();
  private final Map<Long, Long> nextPositionsByProject = new HashMap<>();
  private final Set<Long> changedProjectIds = new LinkedHashSet<>();
  private final Map<Long, Deadline> deadlinesByFailedProject = new ConcurrentHashMap<>();
  private final Set<EarlyRecord> earlyRecords = new HashSet<>();

  EventStream(
      SiteCluster cluster,
      Federation federation,
      CatalogModule catalog,
      AppliedRecords appliedRecords,
      ProjectCalls calls,
      Principal principal,
      GerritClient client) {
    this.cluster = cluster;
    this.federation = federation;
    this.catalog = catalog;
    this.appliedRecords = appliedRecords;
    this.calls = calls;
    this.credential = principal.credential();
    this.client = client;
  }

  void run(Options options) throws IOException {
    printOmittedProjects();
    Deadline nextKeepAlive = Deadline.after(KEEPALIVE_INTERVAL);
    while (client.isActive()) {
      Principal principal = ProjectCalls.authenticate(catalog, credential);
      catalog.authorizer().requireSiteReadable();
      collectChangedProjects();
      if (!printChangedProjects(principal, options)) {
        Uninterruptibles.sleepUninterruptibly(POLL_INTERVAL);
      }
      if (nextKeepAlive.isExpired()) {
        client.sendKeepAlive();
        nextKeepAlive = Deadline.after(KEEPALIVE_INTERVAL);
      }
    }
    throw new RefusedException(Code.UNAVAILABLE, "the node is stopping; connect again");
  }

  /** Gerrit's clients skip an event of an unknown type, and log it. */
  private void printOmittedProjects() throws IOException {
    List<Project> omitted =
        catalog
            .unservedProjects()
            .listProjects(ProjectCalls.authenticate(catalog, credential), _ -> true);
    if (!omitted.isEmpty()) {
      ObjectNode event =
          Json.object()
              .put("type", "omitted-projects")
              .put(
                  "message",
                  "only %s has the events of these projects".formatted(federation.primary()))
              .put("count", omitted.size());
      omitted.stream()
          .limit(MAX_OMITTED_NAME_COUNT)
          .map(CatalogNames::formatFullName)
          .forEach(event.putArray("projects")::add);
      client.printLine(event.toString());
    }
  }

  private void collectChangedProjects() {
    Map<Long, Long> firstPositions = new HashMap<>();
    cluster.listNodes().stream()
        .map(NodeAddress::name)
        .filter(node -> node.equals(cluster.nodeName()) || cluster.isConnected(node))
        .gather(Gatherers.mapConcurrent(MAX_CONCURRENT_READS, this::readNode))
        .forEach(positions ->
            positions.forEach((id, position) -> firstPositions.merge(id, position, Math::min)));
    firstPositions.forEach(nextPositionsByProject::putIfAbsent);
    changedProjectIds.addAll(firstPositions.keySet());
  }

  private Map<Long, Long> readNode(String node) {
    Optional<JournalPage> page =
        appliedRecords.tryRead(
            node, cursorsByNode.getOrDefault(node, JournalCursor.getDefaultInstance()));
    if (page.isEmpty()) {
      return Map.of();
    }
    if (page.get().getOverflowed()) {
      throw new RefusedException(
          Code.OVERLOADED, "the stream fell behind and has missed events; connect again");
    }
    cursorsByNode.put(node, page.get().getNext());
    return page.get().getFirstPositionsMap();
  }

  /** Prints one page of each changed project, and returns whether one of them has another. */
  private boolean printChangedProjects(Principal principal, Options options) throws IOException {
    boolean hasMore = false;
    for (List<Long> projectIds :
        Lists.partition(List.copyOf(changedProjectIds), MAX_CONCURRENT_READS)) {
      for (Page page :
          projectIds.stream()
              .gather(
                  Gatherers.mapConcurrent(
                      MAX_CONCURRENT_READS, id -> new Page(id, readPage(principal, id))))
              .toList()) {
        if (page.response().isPresent()) {
          printPage(page.projectId(), page.response().get(), options);
          hasMore |= page.response().get().getHasMore();
        }
      }
    }
    return hasMore;
  }

  /**
   * Returns an empty page for a project that the user cannot read or that is being copied, and
   * nothing after a failure.
   */
  private Optional<ProjectResponse> readPage(Principal principal, long projectId) {
    Optional<ProjectAccess> access = catalog.authorizer().findAccess(principal, projectId);
    if (access.isEmpty() || !federation.servesProject(projectId)) {
      return Optional.of(ProjectResponse.getDefaultInstance());
    }
    try {
      long position = nextPositionsByProject.getOrDefault(projectId, 0L);
      ProjectResponse page =
          calls.call(access.get(), ProjectRequest.newBuilder().setFirstPosition(position));
      deadlinesByFailedProject.remove(projectId);
      return Optional.of(page);
    } catch (IOException | RefusedException e) {
      if (deadlinesByFailedProject
          .computeIfAbsent(projectId, _ -> Deadline.after(READ_TIMEOUT))
          .isExpired()) {
        throw new RefusedException(
            Code.UNAVAILABLE,
            "the events of %s cannot be read: %s"
                .formatted(access.get().fullName(), e.getMessage()));
      }
      logger.debug("The events of a project will be read again: projectId={}", projectId, e);
      return Optional.empty();
    }
  }

  private void printPage(long projectId, ProjectResponse page, Options options) throws IOException {
    for (RecordEvents record : page.getRecordsList()) {
      EarlyRecord id = new EarlyRecord(projectId, record.getKey());
      if (record.getEarly() ? earlyRecords.add(id) : !earlyRecords.remove(id)) {
        for (String event : record.getEventJsonsList()) {
          if (options.types.isEmpty()
              || options.types.contains(Json.MAPPER.readTree(event).path("type").asText())) {
            client.printLine(event);
          }
        }
      }
    }
    if (page.getNextPosition() == 0) {
      // Access that is granted later must not replay the events from before.
      nextPositionsByProject.remove(projectId);
    } else {
      nextPositionsByProject.put(projectId, page.getNextPosition());
    }
    if (!page.getHasMore()) {
      changedProjectIds.remove(projectId);
    }
  }
}
