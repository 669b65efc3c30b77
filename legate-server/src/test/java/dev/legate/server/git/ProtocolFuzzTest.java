package dev.legate.server.git;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import dev.legate.core.RefusedException;
import dev.legate.server.Fuzzer;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.errors.PackProtocolException;
import org.eclipse.jgit.transport.PacketLineOut;
import org.junit.jupiter.api.Test;

class ProtocolFuzzTest {
  private static final String ID = "1234567890".repeat(4);
  private static final String PUSH =
      "shallow ID|ID ID refs/heads/a\0report-status atomic push-options|ID ID refs/for/b||draft|"
          .replace("ID", ID);
  private static final String FETCH =
      "command=fetch|agent=a|^|want ID|have ID|shallow ID|deepen 3|filter blob:limit=100|done|"
          .replace("ID", ID);
  private static final String V0_FETCH =
      "want ID ofs-delta side-band-64k|want ID|deepen-since 5|filter tree:1|".replace("ID", ID);

  @Test
  void parsesPushes() throws Exception {
    fuzzLinesAndFraming(
        PUSH,
        input ->
            PushRequest.read(input)
                .commands()
                .forEach(command -> {
                  var _ = RefFormat.isValidName(command.name());
                }));
  }

  @Test
  void parsesFetches() throws Exception {
    fuzzLinesAndFraming(
        FETCH, input -> parseArguments(FetchCommand.read(input).map(FetchRequest::new)));
    fuzzLinesAndFraming(
        V0_FETCH,
        input ->
            parseArguments(
                new V0FetchSession(/* stateless= */ true, input, OutputStream.nullOutputStream())
                    .readRequest()));
  }

  private static void parseArguments(Optional<FetchRequest> request) throws IOException {
    if (request.isPresent()) {
      var _ = request.get().parseIds("want");
      var _ = request.get().parseNumber("deepen");
      var _ = request.get().parseFilter();
    }
  }

  private static void fuzzLinesAndFraming(String lines, Fuzzer.Parser<InputStream> parser)
      throws Exception {
    createFuzzer(lines.getBytes(UTF_8))
        .fuzzText(input -> parser.parse(new ByteArrayInputStream(encodePackets(input))));
    createFuzzer(encodePackets(lines))
        .fuzzBytes(input -> parser.parse(new ByteArrayInputStream(input)));
  }

  private static Fuzzer createFuzzer(byte[] sample) {
    return new Fuzzer(List.of(sample))
        .allowRefusal(RefusedException.class)
        .allowRefusal(PackProtocolException.class);
  }

  /** A bar separates lines. An empty line is a flush packet, and a caret a delimiter. */
  private static byte[] encodePackets(String lines) throws IOException {
    var output = new ByteArrayOutputStream();
    PacketLineOut packets = PacketLines.newWriter(output);
    for (String line : Splitter.on('|').split(lines)) {
      switch (line) {
        case "" -> packets.end();
        case "^" -> packets.writeDelim();
        default -> packets.writeString(line);
      }
    }
    return output.toByteArray();
  }
}
