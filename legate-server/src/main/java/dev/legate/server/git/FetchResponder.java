package dev.legate.server.git;

import com.google.common.primitives.Ints;
import dev.legate.cluster.ProjectHandle;
import dev.legate.core.RefusedException;
import dev.legate.storage.admission.Task;
import dev.legate.storage.fetch.FetchPlanner;
import dev.legate.storage.fetch.HistoryLimit;
import dev.legate.storage.fetch.ObjectFilter;
import dev.legate.storage.fetch.ShallowUpdate;
import dev.legate.storage.pack.OutgoingPack;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Supplier;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Ref;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.transport.PacketLineOut;
import org.eclipse.jgit.transport.SideBandOutputStream;

/** Answers one {@code fetch} command. {@link V0FetchSession} adapts it to protocol version 0. */
record FetchResponder(
    FetchRequest request,
    ProjectHandle project,
    RefListing listing,
    WithheldRefs withheld,
    Supplier<Repository> repositories,
    Task task) {
  /** A small fetch does not allocate the largest packet buffer. */
  private static final int SMALL_PACKET_BYTES = 8 << 10;

  void writeTo(OutputStream output) throws IOException {
    PacketLineOut packets = PacketLines.newWriter(output);
    ObjectFilter filter = request.parseFilter();
    Optional<HistoryLimit> limit = parseHistoryLimit(/* spansRequests= */ false);
    try (TieredObjectReader reader = project.objects().newReader()) {
      FetchPlanner planner = createPlanner(reader);
      if (request.hasArgument("done") || acknowledge(planner, packets)) {
        if (limit.isPresent()) {
          packets.writeString("shallow-info\n");
          writeShallowUpdate(planner.limitHistory(limit.get()), packets);
          packets.writeDelim();
        }
        writePack(planner, filter, List.of("packfile\n"), SideBandOutputStream.MAX_BUF, output);
      }
      packets.end();
    }
  }

  FetchPlanner createPlanner(TieredObjectReader reader) throws IOException {
    return new FetchPlanner(
        reader, request.parseIds("want"), request.parseIds("have"), request.parseIds("shallow"));
  }

  /** Writes the section {@code acknowledgments}, and returns whether a pack follows. */
  private boolean acknowledge(FetchPlanner planner, PacketLineOut packets) throws IOException {
    packets.writeString("acknowledgments\n");
    List<ObjectId> commonCommits = planner.listCommonCommits();
    writeIds("ACK %s\n", commonCommits, packets);
    if (commonCommits.isEmpty()) {
      packets.writeString("NAK\n");
    }
    if (request.hasArgument("wait-for-done") || !planner.isReady()) {
      return false;
    }
    packets.writeString("ready\n");
    packets.writeDelim();
    return true;
  }

  /** As in Git, these lines have no line feed; libgit2 would reject one. */
  static void writeShallowUpdate(ShallowUpdate update, PacketLineOut packets) throws IOException {
    writeIds("shallow %s", update.shallow(), packets);
    writeIds("unshallow %s", update.unshallow(), packets);
  }

  /**
   * Plans and writes the pack.
   *
   * @param announcement lines that precede the pack, after which Git no longer reads an error line
   * @param maxPacketBytes the size limit of side-band packets, or 0 for a pack without side bands
   */
  void writePack(
      FetchPlanner planner,
      ObjectFilter filter,
      List<String> announcement,
      int maxPacketBytes,
      OutputStream output)
      throws IOException {
    // A partial clone may lack any base.
    boolean isThin = request.hasArgument("thin-pack") && filter.allowsEverything();
    OutgoingPack pack = planner.planSmallPack(filter, isThin).orElse(null);
    int packetBytes = pack == null ? maxPacketBytes : Math.min(maxPacketBytes, SMALL_PACKET_BYTES);
    PacketLineOut packets = PacketLines.newWriter(output);
    Queue<String> unsentLines = new ArrayDeque<>(announcement);
    if (pack == null) {
      if (maxPacketBytes > 0) {
        task.setKeepalive(() -> {
          drainLines(unsentLines, packets);
          PacketLines.sendKeepalive(output);
        });
      }
      pack = planner.planPack(filter, isThin);
      task.setKeepalive(null);
    }
    if (request.hasArgument("include-tag")) {
      addTags(planner, pack);
    }
    // Sending takes as long as the client likes.
    planner.discardCommitGraph();
    task.getWorkingSet().clear();
    drainLines(unsentLines, packets);
    if (packetBytes == 0) {
      pack.writeTo(output, request.hasArgument("ofs-delta"));
      return;
    }
    for (String notice : withheld.listNotices()) {
      packets.writeString(
          (char) SideBandOutputStream.CH_PROGRESS + PacketLines.sanitize(notice) + "\n");
    }
    if (!request.hasArgument("no-progress")) {
      packets.writeString(
          (char) SideBandOutputStream.CH_PROGRESS
              + "Enumerating objects: "
              + pack.countObjects()
              + ", done.\n");
    }
    OutputStream data =
        new SideBandOutputStream(
            SideBandOutputStream.CH_DATA, packetBytes, new NonFlushingOutputStream(output));
    try {
      pack.writeTo(data, request.hasArgument("ofs-delta"));
    } catch (RefusedException e) {
      // Git reads no ERR line inside the side band, and stops at this packet.
      packets.writeString(
          (char) SideBandOutputStream.CH_ERROR
              + PacketLines.sanitize(String.valueOf(e.getMessage()))
              + "\n");
      throw e;
    }
    data.flush();
  }

  private static void drainLines(Queue<String> lines, PacketLineOut packets) throws IOException {
    while (!lines.isEmpty()) {
      packets.writeString(lines.remove());
    }
  }

  private void addTags(FetchPlanner planner, OutgoingPack pack) throws IOException {
    for (ListedRef tag : listing.list(Constants.R_TAGS)) {
      ObjectId target = tag.peeledId();
      if (target != null
          && pack.contains(target)
          && !withheld.contains(tag.name().toStringUtf8())) {
        planner.addTagChain(tag.id(), pack);
      }
    }
  }

  /**
   * With {@code spansRequests}, Git applies the boundary of the first response to the pack of the
   * last one. The limit then deepens all shallow commits, so that no change of a ref affects it.
   */
  Optional<HistoryLimit> parseHistoryLimit(boolean spansRequests) throws IOException {
    if (request.hasArgument("deepen-since") || request.hasArgument("deepen-not")) {
      return Optional.of(
          new HistoryLimit.Exclusion(request.parseNumber("deepen-since"), resolveExcludedTips()));
    }
    int depth = Ints.saturatedCast(request.parseNumber("deepen"));
    if (depth == 0) {
      return Optional.empty();
    }
    if (depth == Integer.MAX_VALUE) {
      return Optional.of(new HistoryLimit.Unlimited());
    }
    return Optional.of(
        request.hasArgument("deepen-relative")
            ? new HistoryLimit.RelativeDepth(
                depth,
                spansRequests
                    ? request.parseIds("shallow")
                    : withheld.removeFrom(listing).list("").stream().map(ListedRef::id).toList())
            : new HistoryLimit.Depth(depth));
  }

  private List<ObjectId> resolveExcludedTips() throws IOException {
    List<ObjectId> tips = new ArrayList<>();
    try (Repository repository = repositories.get()) {
      for (String name : request.listValues("deepen-not")) {
        Ref ref = repository.findRef(name);
        if (RefFormat.isObjectId(name)) {
          tips.add(ObjectId.fromString(name));
        } else if (ref != null && ref.getObjectId() != null) {
          tips.add(ref.getObjectId());
        } else {
          throw PacketLines.createProtocolError("deepen-not %s is not a ref".formatted(name));
        }
      }
    }
    return tips;
  }

  private static void writeIds(String format, List<? extends ObjectId> ids, PacketLineOut packets)
      throws IOException {
    for (ObjectId id : ids) {
      packets.writeString(format.formatted(id.name()));
    }
  }
}
