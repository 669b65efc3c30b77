package dev.legate.server.git;

import static dev.legate.server.git.PacketLines.createProtocolError;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import dev.legate.storage.fetch.FetchPlanner;
import dev.legate.storage.fetch.HistoryLimit;
import dev.legate.storage.fetch.ObjectFilter;
import dev.legate.storage.pack.TieredObjectReader;
import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PacketLineIn;
import org.eclipse.jgit.transport.PacketLineOut;
import org.eclipse.jgit.transport.SideBandOutputStream;
import org.jspecify.annotations.Nullable;

/** The request and the negotiation of a fetch in protocol version 0, as in gitprotocol-pack(5). */
final class V0FetchSession {
  /** The capabilities that version 2 sends as arguments. */
  private static final ImmutableSet<String> ARGUMENT_CAPABILITIES =
      ImmutableSet.of("thin-pack", "no-progress", "include-tag", "ofs-delta", "deepen-relative");

  private static final Pattern WANT_WITH_CAPABILITIES = Pattern.compile("^(want \\S++) .*");
  private static final String HAVE_PREFIX = "have ";

  private final boolean stateless;
  private final PacketLineIn input;
  private final OutputStream output;
  private final PacketLineOut packets;
  private Set<String> capabilities = Set.of();

  V0FetchSession(boolean stateless, InputStream input, OutputStream output) throws IOException {
    this.stateless = stateless;
    // An HTTP proxy may stop sending the request once the response starts. The four extra bytes
    // are the header of the packet that exceeds the limit.
    InputStream request =
        stateless
            ? new ByteArrayInputStream(input.readNBytes((int) FetchCommand.MAX_BYTES + 4))
            : input;
    this.input = new PacketLineIn(request, FetchCommand.MAX_BYTES);
    this.output = output;
    packets = PacketLines.newWriter(output);
  }

  /** Returns the request, or empty if the client needs no objects. */
  Optional<FetchRequest> readRequest() {
    List<String> arguments;
    try {
      arguments = new ArrayList<>(FetchCommand.readArguments(input));
    } catch (EOFException _) {
      return Optional.empty();
    } catch (IOException e) {
      throw FetchCommand.createReadError(e);
    }
    if (arguments.isEmpty()) {
      return Optional.empty();
    }
    List<String> words = Splitter.on(' ').omitEmptyStrings().splitToList(arguments.getFirst());
    if (words.size() < 2 || !words.getFirst().equals("want")) {
      throw createProtocolError("expected want, found " + arguments.getFirst());
    }
    capabilities = Set.copyOf(words.subList(2, words.size()));
    capabilities.forEach(PacketLines::checkObjectFormat);
    // Git tolerates capabilities after every want.
    arguments.replaceAll(line -> WANT_WITH_CAPABILITIES.matcher(line).replaceFirst("$1"));
    arguments.addAll(Sets.intersection(ARGUMENT_CAPABILITIES, capabilities));
    return Optional.of(new FetchRequest(new FetchCommand("fetch", arguments)));
  }

  void writeResponse(FetchResponder responder) throws IOException {
    ObjectFilter filter = responder.request().parseFilter();
    Optional<HistoryLimit> limit = responder.parseHistoryLimit(/* spansRequests= */ stateless);
    try (TieredObjectReader reader = responder.project().objects().newReader()) {
      FetchPlanner planner = responder.createPlanner(reader);
      if (limit.isPresent()) {
        FetchResponder.writeShallowUpdate(planner.limitHistory(limit.get()), packets);
        packets.end();
        output.flush();
      }
      // A history limit adds wants and haves, which must not influence the negotiation.
      FetchPlanner negotiator = limit.isPresent() ? responder.createPlanner(reader) : planner;
      Optional<List<String>> announcement = negotiateCommonCommits(negotiator);
      if (announcement.isPresent()) {
        planner.addHaves(negotiator.listCommonCommits());
        responder.writePack(planner, filter, announcement.get(), getMaxPacketBytes(), output);
        if (getMaxPacketBytes() > 0) {
          packets.end();
        }
      }
    }
  }

  /** Returns the lines that announce the pack, or empty if the request ends without one. */
  private Optional<List<String>> negotiateCommonCommits(FetchPlanner planner) throws IOException {
    boolean detailed = capabilities.contains("multi_ack_detailed");
    boolean multiple = detailed || capabilities.contains("multi_ack");
    String lastAck = null;
    boolean hasNewCommonCommit = false;
    for (String line = readLine(); line != null; line = readLine()) {
      if (line.equals("done")) {
        if (lastAck == null) {
          return Optional.of(List.of("NAK\n"));
        }
        return Optional.of(multiple ? List.of(lastAck + "\n") : List.of());
      } else if (line.startsWith(HAVE_PREFIX)) {
        ObjectId id = FetchRequest.parseId("have", line.substring(HAVE_PREFIX.length()));
        if (!planner.addHaves(List.of(id)).isEmpty() && (multiple || lastAck == null)) {
          lastAck = "ACK " + id.name();
          hasNewCommonCommit = true;
          String status = detailed ? " common" : " continue";
          packets.writeString(lastAck + (multiple ? status : "") + "\n");
        }
      } else if (PacketLineIn.isEnd(line)) {
        boolean ready = detailed && hasNewCommonCommit && planner.isReady();
        hasNewCommonCommit = false;
        if (ready) {
          packets.writeString(lastAck + " ready\n");
        }
        if (multiple || lastAck == null) {
          packets.writeString("NAK\n");
        }
        if (ready && capabilities.contains("no-done")) {
          return Optional.of(List.of(lastAck + "\n"));
        }
        if (stateless) {
          break;
        }
        output.flush();
      } else {
        throw createProtocolError("expected have or done, found " + line);
      }
    }
    return Optional.empty();
  }

  /** Returns null at the end of the input, as after a request for the shallow boundary alone. */
  private @Nullable String readLine() {
    try {
      return input.readString();
    } catch (EOFException _) {
      return null;
    } catch (IOException e) {
      throw FetchCommand.createReadError(e);
    }
  }

  private int getMaxPacketBytes() {
    if (capabilities.contains("side-band-64k")) {
      return SideBandOutputStream.MAX_BUF;
    }
    return capabilities.contains("side-band") ? SideBandOutputStream.SMALL_BUF : 0;
  }
}
