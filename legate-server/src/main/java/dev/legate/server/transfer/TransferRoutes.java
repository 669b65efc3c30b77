package dev.legate.server.transfer;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableBiMap;
import com.google.common.primitives.Ints;
import dev.legate.cluster.SiteLog;
import dev.legate.core.imports.ImportView;
import dev.legate.core.imports.Mirrors;
import dev.legate.core.proto.ImportState;
import dev.legate.core.proto.MirrorState;
import dev.legate.core.review.ReviewLimits;
import dev.legate.core.review.Reviews;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Catalog;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.auth.TokenScope;
import dev.legate.server.catalog.GitHubJson;
import dev.legate.server.http.AccessRule;
import dev.legate.server.http.HttpError;
import dev.legate.server.http.Json;
import dev.legate.server.http.RequestContext;
import dev.legate.server.http.Routes;
import dev.legate.server.purge.ExpiringPurges;
import dev.legate.server.purge.PurgeList;
import dev.legate.server.review.ReviewStore;
import dev.legate.server.transfer.ReviewImportService.Outcome;
import java.io.IOException;
import java.time.Clock;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What {@code legate project import} needs beyond Git: numbers, reviews and the mirror's state. */
public final class TransferRoutes {
  private static final String PATH = "/api/legate/v1/repos/{owner}/{repo}";
  private static final AccessRule ADMIN = AccessRule.project(Permission.ADMIN);
  private static final int MAX_BATCH_SIZE = 500;
  private static final int STATES_PER_PAGE = 5000;
  private static final ImmutableBiMap<String, MirrorState> MIRROR_STATES =
      ImmutableBiMap.of(
          "none", MirrorState.MIRROR_NONE,
          "starting", MirrorState.MIRROR_STARTING,
          "active", MirrorState.MIRROR_ACTIVE,
          "finished", MirrorState.MIRROR_FINISHED);

  /** With {@code confirm}, the request succeeds only once every site has applied it. */
  record SkipRequest(@Nullable Integer through, @Nullable Boolean confirm) {}

  /** Each review is parsed alone, so that a malformed one does not fail the others. */
  record ImportRequest(
      @Nullable List<JsonNode> reviews,
      @Nullable List<Integer> deleted,
      @Nullable List<Integer> withheld) {}

  record MirrorRequest(@Nullable String state) {}

  record StoredVersion(int number, String version, boolean open) {}

  private final Federation federation;
  private final OtherSites otherSites;
  private final Catalog catalog;
  private final ReviewStore store;
  private final NumberSkips skips;
  private final ReviewImportService imports;

  public TransferRoutes(
      SiteLog cluster, Federation federation, Catalog catalog, PurgeList purges, Clock clock) {
    this.federation = federation;
    this.otherSites = new OtherSites(cluster, federation);
    this.catalog = catalog;
    this.store = new ReviewStore(cluster, federation);
    this.skips = new NumberSkips(cluster, federation);
    this.imports =
        new ReviewImportService(
            store, catalog, skips, new ExpiringPurges(cluster, federation, purges, clock), clock);
  }

  public void register(Routes routes) {
    routes.post(PATH + "/review-numbers/skip", ADMIN, this::skipNumbers);
    routes.get(PATH + "/imported-reviews", ADMIN, this::listVersions);
    routes.post(PATH + "/imported-reviews", ADMIN, this::importReviews);
    routes.get(PATH + "/mirror", AccessRule.project(Permission.READ), this::showMirror);
    routes.put(PATH + "/mirror", ADMIN, this::setMirror);
    routes.get("/api/legate/v1/users", AccessRule.AUTHENTICATED, this::listUsersByEmail);
    new AppliedAccessRoutes(catalog).register(routes);
  }

  private void listUsersByEmail(RequestContext request) {
    request.principal().requireScope(TokenScope.READ_ORG);
    String email =
        request.queryParam("email").orElseThrow(() -> HttpError.invalid("email is required"));
    request.respond(
        catalog.syncView().findUserByEmail(email).stream()
            .map(GitHubJson.from(request)::renderUser)
            .toList());
  }

  private void skipNumbers(RequestContext request) {
    SkipRequest body = request.readBody(SkipRequest.class);
    Integer through = body.through();
    if (through == null) {
      throw HttpError.invalid("through is required");
    }
    skips.skipThrough(request.access(), request.requestId(), through);
    if (Boolean.TRUE.equals(body.confirm())) {
      skips.confirmSkip(request.access().projectId(), through);
    }
    request.respondNoContent();
  }

  private void listVersions(RequestContext request) {
    Integer firstNumber = Ints.tryParse(request.queryParam("from").orElse("1"));
    if (firstNumber == null || firstNumber < 1) {
      throw HttpError.invalid("from must be a positive number");
    }
    List<ImportState> states =
        store.read(
            request.access().projectId(),
            snapshot ->
                new ImportView(snapshot.project()).listStates(firstNumber, STATES_PER_PAGE));
    if (states.size() == STATES_PER_PAGE) {
      String next =
          "%s%s?from=%d"
              .formatted(
                  request.baseUrl(), request.http().path(), states.getLast().getNumber() + 1);
      request.http().header("Link", "<%s>; rel=\"next\"".formatted(next));
    }
    request.respond(
        states.stream()
            .map(state ->
                new StoredVersion(
                    state.getNumber(),
                    state.getSourceVersion(),
                    Reviews.isOpen(state.getSourceFields())))
            .toList());
  }

  private void importReviews(RequestContext request) throws IOException {
    requirePrimary();
    ImportRequest body = request.readBody(ImportRequest.class);
    List<JsonNode> nodes = requireNonNullElse(body.reviews(), List.of());
    List<Integer> deletedNumbers = listNumbers(body.deleted());
    List<Integer> privateNumbers = listNumbers(body.withheld());
    ReviewLimits.checkCount(
        "reviews in one batch",
        nodes.size() + deletedNumbers.size() + privateNumbers.size(),
        MAX_BATCH_SIZE);
    List<SourceReview> reviews = new ArrayList<>();
    List<Outcome> outcomes = new ArrayList<>();
    for (JsonNode node : nodes) {
      if (!node.isObject()) {
        throw HttpError.invalid("each of the reviews must be an object");
      }
      try {
        reviews.add(Json.MAPPER.treeToValue(node, SourceReview.class));
      } catch (JsonProcessingException e) {
        outcomes.add(Outcome.ofFailure(node.path("number").asInt(), describeError(e)));
      }
    }
    request.markCompoundWrite();
    outcomes.addAll(
        imports.importReviews(request.access(), reviews, deletedNumbers, privateNumbers));
    request.task().getWorkingSet().assumeStreaming();
    imports.purgeWithheldCommits(request.access(), privateNumbers);
    request.respond(outcomes);
  }

  private static List<Integer> listNumbers(@Nullable List<Integer> numbers) {
    return numbers == null ? List.of() : numbers.stream().filter(Objects::nonNull).toList();
  }

  private static String describeError(JsonProcessingException error) {
    String path = error instanceof JsonMappingException mapping ? Json.formatPath(mapping) : "";
    return Throwables.getRootCause(error) instanceof NullPointerException missing
        ? (path + " " + requireNonNullElse(missing.getMessage(), "a list contains null")).strip()
        : path + " is invalid";
  }

  private void showMirror(RequestContext request) {
    request.respond(
        store.read(
            request.access().projectId(),
            snapshot ->
                Map.of(
                    "state",
                    MIRROR_STATES
                        .inverse()
                        .getOrDefault(snapshot.project().state().getMirror(), ""),
                    "read_only",
                    Mirrors.isReadOnly(snapshot.project()))));
  }

  /**
   * The start is confirmed by every site, so that the comparison with the source that follows it
   * sees every write that a user has made.
   */
  private void setMirror(RequestContext request) {
    requirePrimary();
    MirrorState state =
        MIRROR_STATES.get(requireNonNullElse(request.readBody(MirrorRequest.class).state(), ""));
    if (state == null) {
      throw HttpError.invalid("state must be one of " + MIRROR_STATES.keySet());
    }
    ProjectAccess access = request.access();
    request.markCompoundWrite();
    store.execute(access, access.newCommand(request.requestId()).setSetMirror(state));
    if (state == MirrorState.MIRROR_STARTING) {
      otherSites.callEach(
          access.projectId(),
          "the start of the mirror",
          site -> federation.synchronize(site, access.projectId()));
    }
    request.respondNoContent();
  }

  /** A replica could lack the commits and the numbers that an import is checked against. */
  private void requirePrimary() {
    if (!federation.site().equals(federation.primary())) {
      throw HttpError.invalid("run the import against the primary, " + federation.primary());
    }
  }
}
