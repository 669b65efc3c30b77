package dev.legate.server.git;

import com.google.common.collect.Lists;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import dev.legate.cluster.ProjectHandle;
import dev.legate.cluster.SiteCluster;
import dev.legate.core.RefusedException;
import dev.legate.federation.Federation;
import dev.legate.server.auth.Permission;
import dev.legate.server.auth.ProjectAccess;
import dev.legate.server.merge.MergePreviews;
import dev.legate.storage.LegateRepository;
import dev.legate.storage.admission.Admission;
import dev.legate.storage.admission.Reservation;
import dev.legate.storage.admission.Task;
import dev.legate.storage.pack.RawIds;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.eclipse.jgit.errors.MissingObjectException;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;

/** Serves {@code git-upload-pack} on any transport, on a node that holds the project. */
public final class FetchService {
  /** An argument is held as a line, as an object ID and as a node of the commit graph. */
  private static final int REQUEST_HEAP_BYTES_PER_BYTE = 6;

  private final SiteCluster cluster;
  private final Federation federation;
  private final RefListingCache listings;
  private final FetchListings fetchListings;
  private final ResponseCache responses;
  private final Admission admission;

  FetchService(
      SiteCluster cluster,
      Federation federation,
      RefListingCache listings,
      ResponseCache responses,
      Admission admission) {
    this.cluster = cluster;
    this.federation = federation;
    this.listings = listings;
    this.fetchListings = new FetchListings(cluster, federation, listings);
    this.responses = responses;
    this.admission = admission;
  }

  /**
   * Lets a fetch move its user's personal scopes to this site. A request that another site has
   * relayed must not, because its user works there.
   */
  public void recordLocalUser(ProjectAccess access) {
    if (access.has(Permission.WRITE) && !access.principal().isDeployKey()) {
      federation.recordUserActivity(access.projectId(), access.principal().login());
    }
  }

  /** Serves a whole session on a bidirectional transport such as SSH. */
  public void serveConnection(
      ProjectAccess access, ProtocolVersion version, InputStream input, OutputStream output)
      throws IOException {
    advertise(access, version, /* stateless= */ false, System.nanoTime(), output);
    do {
      output.flush();
    } while (serve(access, version, /* stateless= */ false, System::nanoTime, input, output));
    output.flush();
  }

  void advertise(
      ProjectAccess access,
      ProtocolVersion version,
      boolean stateless,
      long startNanos,
      OutputStream output)
      throws IOException {
    if (version == ProtocolVersion.V2) {
      FetchAdvertiser.writeV2Capabilities(output);
      return;
    }
    fetchListings.readListing(
        access,
        version,
        List.of(),
        startNanos,
        (project, listing) ->
            newAdvertiser(access, project, listing, output).writeV0Refs(stateless));
  }

  /**
   * Serves one request, and returns whether another may follow it.
   *
   * @param startNanos once the request is read, supplies a time at which its client had begun it
   */
  boolean serve(
      ProjectAccess access,
      ProtocolVersion version,
      boolean stateless,
      LongSupplier startNanos,
      InputStream client,
      OutputStream output)
      throws IOException {
    Task task = admission.getCurrentTask();
    try (Reservation reservation = task.newReservation()) {
      InputStream input = reservation.meterInput(client, REQUEST_HEAP_BYTES_PER_BYTE);
      if (version == ProtocolVersion.V0) {
        serveV0(access, stateless, input, output);
        return false;
      }
      Optional<FetchCommand> command = FetchCommand.read(input);
      if (command.isPresent()) {
        serveV2(access, command.get(), startNanos.getAsLong(), output);
      }
      return command.isPresent();

    } catch (MissingObjectException e) {
      cluster.getObjects(access.projectId()).reportIncompleteHistory();
      throw e;
    } catch (RefusedException | IllegalArgumentException e) {
      PacketLines.newWriter(output)
          .writeString("ERR " + PacketLines.sanitize(String.valueOf(e.getMessage())) + "\n");
      return false;
    } finally {
      task.getWorkingSet().clear();
    }
  }

  private void serveV0(
      ProjectAccess access, boolean stateless, InputStream input, OutputStream output)
      throws IOException {

    var session = new V0FetchSession(stateless, input, output);
    Optional<FetchRequest> request = session.readRequest();
    if (request.isPresent()) {
      try (ProjectHandle project = cluster.read(access.projectId())) {
        session.writeResponse(newResponder(access, project, request.get()));
      }
    }
  }

  private void serveV2(
      ProjectAccess access, FetchCommand command, long startNanos, OutputStream output)
      throws IOException {
    switch (command.name()) {
      case "ls-refs" -> {
        FetchListings.Visitor writer =
            (project, listing) ->
                newAdvertiser(access, project, listing, output)
                    .writeV2Refs(command, computeMergeRefs(project, command));
        if (command.requiresAllRefs()) {
          fetchListings.readStoredListing(access, startNanos, writer);
        } else {
          fetchListings.readListing(
              access, ProtocolVersion.V2, command.listValues("ref-prefix"), startNanos, writer);
        }
      }
      case "fetch" -> {
        if (!tryFetchLocally(access, command, output)) {
          try (ProjectHandle project = cluster.read(access.projectId())) {
            fetch(access, project, command, new FetchRequest(command), output);
          }
        }
      }
      default -> throw PacketLines.createProtocolError("unknown command " + command.name());
    }
  }

  private Map<String, ObjectId> computeMergeRefs(ProjectHandle project, FetchCommand command)
      throws IOException {
    Map<String, ObjectId> refs = new TreeMap<>();
    for (String name : Set.copyOf(command.listValues("ref-prefix"))) {
      MergePreviews.resolveRef(cluster, federation, project, name)
          .ifPresent(id -> refs.put(name, id));
    }
    return refs;
  }

  /**
   * Answers without a round trip to the shard's leader if this node has the requested objects.
   * Their IDs determine all that they reach, and the client got them from a linearizable listing.
   */
  private boolean tryFetchLocally(ProjectAccess access, FetchCommand command, OutputStream output)
      throws IOException {
    FetchRequest request = new FetchRequest(command);
    if (request.dependsOnPresentState()) {
      return false;
    }
    try (ProjectHandle project = cluster.readStale(access.projectId())) {
      if (!project
          .objects()
          .findMissing(Lists.transform(request.parseIds("want"), RawIds::encode))
          .isEmpty()) {
        return false;
      }
      fetch(access, project, command, request, output);
      return true;
    }
  }

  private void fetch(
      ProjectAccess access,
      ProjectHandle project,
      FetchCommand command,
      FetchRequest request,
      OutputStream output)
      throws IOException {
    FetchResponder responder = newResponder(access, project, request);
    if (request.dependsOnPresentState()) {
      responder.writeTo(output);
    } else {
      HashCode key =
          Hashing.sha256()
              .newHasher()
              .putLong(access.projectId())
              // A purged object must not be served from the cache.
              .putLong(project.view().log().state().getPruneEpoch())
              .putLong(project.objects().getPurgedIds().computeDigest())
              .putLong(responder.listing().computeTagDigest())
              .putInt(responder.withheld().listNotices().hashCode())
              .putBytes(command.encode())
              .hash();
      responses.write(key, admission.getCurrentTask(), output, responder::writeTo);
    }
  }

  private FetchResponder newResponder(
      ProjectAccess access, ProjectHandle project, FetchRequest request) throws IOException {
    RefListing listing = listings.get(project);
    return new FetchResponder(
        request,
        project,
        listing,
        WithheldRefs.find(project, listing),
        () -> openRepository(access, project),
        admission.getCurrentTask());
  }

  private static FetchAdvertiser newAdvertiser(
      ProjectAccess access, ProjectHandle project, RefListing listing, OutputStream output)
      throws IOException {
    return new FetchAdvertiser(project, listing, access.project().getDefaultBranch(), output);
  }

  private static Repository openRepository(ProjectAccess access, ProjectHandle project) {
    return new LegateRepository(
        project.objects(), access.getAliases(project.view()), access.project().getDefaultBranch());
  }
}
