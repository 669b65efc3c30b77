package dev.legate.server.git;

import static dev.legate.server.git.PacketLines.sanitize;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.legate.core.proto.BranchAlias;
import dev.legate.server.git.PushRequest.RefCommand;
import java.io.IOException;
import java.io.OutputStream;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.eclipse.jgit.transport.PacketLineOut;
import org.eclipse.jgit.transport.SideBandOutputStream;

/** The response to a push: a status for each ref, and the lines that Git prints as "remote:". */
final class PushReport {
  private static final String OUTCOME_UNKNOWN = "outcome unknown";

  /** Why a ref is not acknowledged. Unless it is {@code refused}, its update may take effect. */
  private record Rejection(String reason, boolean refused) {}

  private final PushRequest request;

  private final Map<String, Rejection> rejectionsByName = new HashMap<>();
  private final Set<BranchAlias> newAliases = new LinkedHashSet<>();
  private final Set<List<String>> paragraphs = new LinkedHashSet<>();

  PushReport(PushRequest request) {
    this.request = request;
    // A ref is reported as written only after an explicit acceptance.
    request
        .commands()
        .forEach(command -> reject(command.name(), "another ref of this atomic push was refused"));
  }

  void accept(String refName) {
    rejectionsByName.remove(refName);
  }

  void reject(String refName, String reason) {
    rejectionsByName.put(refName, new Rejection(reason, /* refused= */ true));
  }

  void markUnknown(String refName) {
    rejectionsByName.put(refName, new Rejection(OUTCOME_UNKNOWN, /* refused= */ false));
  }

  void addNewAliases(List<BranchAlias> aliases) {
    newAliases.addAll(aliases);
  }

  Set<BranchAlias> getNewAliases() {
    return newAliases;
  }

  void rejectAll(String reason) {
    rejectionsByName.replaceAll((_, _) -> new Rejection(reason, /* refused= */ true));
  }

  /** Adds lines for the user, unless the report already has them. */
  void addParagraph(List<String> lines) {
    if (!lines.isEmpty()) {
      paragraphs.add(lines);
    }
  }

  boolean isAccepted(String refName) {
    return !rejectionsByName.containsKey(refName);
  }

  boolean isFullyAccepted() {
    return rejectionsByName.isEmpty();
  }

  Optional<String> findRefusal() {
    return rejectionsByName.values().stream()
        .filter(Rejection::refused)
        .map(Rejection::reason)
        .findFirst();
  }

  /** Reports each refusal as an unknown outcome, because it may not hold for a copy of the push. */
  void markRefusalsUnknown() {
    rejectionsByName.replaceAll((_, rejection) ->
        rejection.refused()
            ? new Rejection(
                OUTCOME_UNKNOWN
                    + ": another attempt of this push may take effect, but this one failed: "
                    + rejection.reason(),
                /* refused= */ false)
            : rejection);
  }

  void writeTo(OutputStream output) throws IOException {
    if (!request.capabilities().contains("side-band-64k")) {
      writeStatuses(output);
      return;
    }
    // SideBandOutputStream flushes its target, which would split the response.
    OutputStream target = new NonFlushingOutputStream(output);
    OutputStream messages = openBand(SideBandOutputStream.CH_PROGRESS, target);
    for (List<String> paragraph : paragraphs) {
      for (String line : paragraph) {
        messages.write((sanitize(line) + "\n").getBytes(UTF_8));
      }
    }
    messages.flush();
    OutputStream data = openBand(SideBandOutputStream.CH_DATA, target);
    writeStatuses(data);
    data.flush();
    PacketLines.newWriter(output).end();
  }

  private void writeStatuses(OutputStream output) throws IOException {
    if (!request.capabilities().contains("report-status")
        && !request.capabilities().contains(PushClient.REPORT_STATUS_V2)) {
      return;
    }
    PacketLineOut packets = PacketLines.newWriter(output);
    packets.writeString("unpack ok\n");
    for (RefCommand command : request.commands()) {
      // Git finds the ref by the name that it sent, even if that has control characters.
      String name = PacketLines.truncateText(command.name());
      Rejection rejection = rejectionsByName.get(command.name());
      packets.writeString(
          rejection == null
              ? "ok " + name + "\n"
              : "ng " + name + " " + sanitize(rejection.reason()) + "\n");
    }
    packets.end();
  }

  private static OutputStream openBand(int channel, OutputStream output) {
    return new SideBandOutputStream(channel, SideBandOutputStream.SMALL_BUF, output);
  }
}
