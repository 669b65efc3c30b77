package dev.legate.server.graphql;

import com.google.common.primitives.Ints;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.concurrent.Deadline;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Project;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.core.proto.SubscriptionMode;
import dev.legate.server.auth.Principal;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.catalog.proto.ProjectStatistics;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.RequestContext;
import dev.legate.server.review.ReviewSnapshot;
import dev.legate.server.review.ReviewStore;
import dev.legate.storage.admission.Reservation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The state of one request: its snapshots, its size so far, and the node that must serve it. */
final class QueryContext implements AutoCloseable {
  private static final int MAX_FIELD_COUNT = 200_000;
  private static final int HEAP_BYTES_PER_FIELD = 500;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final GraphServices services;
  private final RequestContext request;
  private final Reservation reservation;
  private final Deadline deadline = Deadline.after(TIMEOUT);
  private final Map<Long, ProjectHandle> handles = new HashMap<>();
  private final Map<Long, Optional<Long>> pushTimes = new HashMap<>();
  private @Nullable ProjectAccess firstProject;
  private boolean needsOtherNode;
  private boolean isMutation;
  private boolean hasHitAtSite;
  private int fieldCount;
  private int mutationCount;

  /** A review in a project that the caller can read. */
  record ReviewKey(ProjectAccess access, int number) {}

  QueryContext(GraphServices services, RequestContext request) {
    this.services = services;
    this.request = request;
    this.reservation = request.task().newReservation();
  }

  GraphServices services() {
    return services;
  }

  Principal principal() {
    return request.principal();
  }

  GitHubJson urls() {
    return GitHubJson.from(request);
  }

  /** Resolves the ID of a project, or of something in one. */
  ProjectAccess resolveProject(NodeId id, String expectedType) {
    long projectId = id.getNumber(expectedType, 0);
    return services
        .catalog()
        .findInSite(_ -> services.authorizer().findAccess(principal(), projectId))
        .orElseThrow(id::describeAbsence);
  }

  ReviewKey resolveReview(String encodedId) {
    NodeId id = NodeId.parse(encodedId);
    return new ReviewKey(
        resolveProject(id, "PullRequest"), Ints.saturatedCast(id.getNumber("PullRequest", 1)));
  }

  /** Runs {@code query} on a snapshot that lasts until the next mutation. */
  <T> T readProject(ProjectAccess access, ReviewStore.Query<T> query) {
    requireLocal(access);
    ProjectHandle project = handles.computeIfAbsent(access.projectId(), services.cluster()::read);
    project.view().log().requireComplete();
    try (ReviewSnapshot snapshot = new ReviewSnapshot(project)) {
      return query.run(snapshot);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Runs {@code mutation} with the request ID of the next mutation. */
  <T> T runMutation(ProjectAccess access, Function<String, T> mutation) {
    requireLocal(access);
    String requestId = beginMutation();
    if (!request.mayHaveOtherAttempts()) {
      return mutation.apply(requestId);
    }
    try {
      T result = mutation.apply(requestId);
      services.refusedKeys().storeIfUnchanged(access.projectId(), requestId);
      return result;
    } catch (RuntimeException e) {
      HttpError.findExpected(e)
          .ifPresent(
              error -> services.refusedKeys().storeRefusal(access.projectId(), requestId, error));
      throw e;
    }
  }

  /** Reports that the operation is a mutation, before its first field runs. */
  void markMutation() {
    isMutation = true;
  }

  boolean isMutation() {
    return isMutation;
  }

  /** Ends the snapshots, and returns the request ID of the next mutation. */
  String beginMutation() {
    close();
    return request.requestId() + "/" + mutationCount++;
  }

  /** Reads in one call for each node what {@link #findPushTime} would read one by one. */
  void loadPushTimes(List<Project> projects) {
    Map<Long, ProjectStatistics> statistics = services.statistics().readAll(projects);
    for (Project project : projects) {
      pushTimes.put(
          project.getId(),
          Optional.ofNullable(statistics.get(project.getId()))
              .map(found -> GitHubJson.getPushTime(project, found)));
    }
  }

  /** Returns empty if the project's shard is unavailable. */
  Optional<Long> findPushTime(Project project) {
    if (!pushTimes.containsKey(project.getId())) {
      loadPushTimes(List.of(project));
    }
    return pushTimes.getOrDefault(project.getId(), Optional.empty());
  }

  boolean hasMutated() {
    return mutationCount > 0;
  }

  /** Returns the project whose node must serve the request, which has had no effect here. */
  Optional<ProjectAccess> findRemoteProject() {
    return Optional.ofNullable(firstProject)
        .filter(_ -> needsOtherNode && !hasMutated())
        .filter(project -> !hasHitAtSite || isStoredAtSite(project.projectId()));
  }

  /** Reports a search's hit. The primary can lack one that this site stores. */
  void markHit(long projectId) {
    hasHitAtSite |= isStoredAtSite(projectId);
  }

  private boolean isStoredAtSite(long projectId) {
    return services.federation().getSubscriptionMode(projectId) != SubscriptionMode.UNSUBSCRIBED;
  }

  /** Accounts for one field of the response, or refuses. */
  void admitField() {
    if (++fieldCount > MAX_FIELD_COUNT || deadline.isExpired()) {
      throw new RefusedException(
          Code.INVALID,
          "a query is limited to %d fields in its result and to %d s"
              .formatted(MAX_FIELD_COUNT, TIMEOUT.toSeconds()));
    }
    request.task().checkpoint();
    reservation.add(HEAP_BYTES_PER_FIELD);
  }

  void reserveText(String text) {
    reservation.add((long) Character.BYTES * text.length());
  }

  @Override
  public void close() {
    handles.values().forEach(ProjectHandle::close);
    handles.clear();
  }

  void requireLocal(ProjectAccess access) {
    long projectId = access.projectId();
    boolean local =
        handles.containsKey(projectId)
            || (services.cluster().isLocal(projectId)
                && (isMutation
                    ? services.federation().writesProject(projectId)
                    : services.federation().servesProject(projectId)));
    if (firstProject == null) {
      firstProject = access;
      needsOtherNode = !local;
    }
    if (needsOtherNode || !local) {
      throw new RefusedException(
          Code.UNAVAILABLE,
          "%s is on another node; use a separate request for it".formatted(access.fullName()));
    }
  }
}
