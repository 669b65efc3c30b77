package dev.legate.server.git;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.google.common.primitives.Bytes;
import dev.legate.core.RefusedException;
import dev.legate.server.git.PushRequest.RefCommand;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PacketLineOut;

class PushRequestTest {
  private static final RefCommand DELETION =
      new RefCommand("refs/heads/a", ObjectId.fromString("1".repeat(40)), ObjectId.zeroId());

  @Property
  void readsARequestAndLeavesThePackUnread(@ForAll("requests") PushRequest request)
      throws IOException {
    InputStream input =
        new ByteArrayInputStream(Bytes.concat(encode(request), "PACK".getBytes(UTF_8)));

    assertThat(PushRequest.read(input)).isEqualTo(request);
    assertThat(input).hasContent("PACK");
  }

  @Property
  void refusesEveryTruncation(@ForAll("requests") PushRequest request, @ForAll @IntRange int seed)
      throws IOException {
    byte[] encoded = encode(request);

    assertThatThrownBy(() -> read(Arrays.copyOf(encoded, seed % encoded.length)))
        .isInstanceOf(RefusedException.class);
  }

  @Property
  void readsOrRefusesCorruptInput(
      @ForAll("requests") PushRequest request, @ForAll @IntRange int seed, @ForAll byte value)
      throws IOException {
    byte[] encoded = encode(request);
    encoded[seed % encoded.length] = value;

    assertThat(catchThrowable(() -> read(encoded)))
        .satisfiesAnyOf(
            thrown -> assertThat(thrown).isNull(),
            thrown -> assertThat(thrown).isInstanceOf(RefusedException.class));
  }

  @Example
  void refusesSha256ByName() {
    assertThatThrownBy(() ->
            read(
                encode(
                    new PushRequest(
                        List.of(DELETION), Set.of("object-format=sha256"), false, List.of()))))
        .hasMessageContaining("sha256 is not supported");
  }

  @Example
  void refusesANameThatIsNotUtf8() {
    String line = "%1$s %1$s refs/heads/café".formatted(ObjectId.zeroId().name());

    assertThatThrownBy(
            () -> read("%04x%s0000".formatted(line.length() + 4, line).getBytes(ISO_8859_1)))
        .hasMessageContaining("must be UTF-8");
  }

  @Example
  void refusesARequestAboveTheSizeLimit() {
    assertThatThrownBy(() ->
            read(
                encode(
                    new PushRequest(
                        Collections.nCopies(200_000, DELETION), Set.of(), false, List.of()))))
        .hasMessageContaining("limited to 16 MiB");
  }

  @Provide
  Arbitrary<PushRequest> requests() {
    Arbitrary<ObjectId> ids =
        Arbitraries.bytes().array(byte[].class).ofSize(20).map(ObjectId::fromRaw);
    Arbitrary<String> texts =
        Arbitraries.strings().withChars("ab/ %=éಬ").ofMinLength(1).ofMaxLength(30);
    return Combinators.combine(
            Combinators.combine(texts, ids, ids)
                .as(RefCommand::new)
                .list()
                .ofMinSize(1)
                .ofMaxSize(5),
            texts.list().ofMaxSize(3))
        .as((commands, options) ->
            new PushRequest(commands, Set.of("report-status", "push-options"), true, options));
  }

  private static PushRequest read(byte[] encoded) {
    return PushRequest.read(new ByteArrayInputStream(encoded));
  }

  private static byte[] encode(PushRequest request) throws IOException {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    PacketLineOut packets = new PacketLineOut(buffer);
    packets.writeString("shallow " + ObjectId.zeroId().name() + "\n");
    String suffix = "\0 " + String.join(" ", request.capabilities());
    for (RefCommand command : request.commands()) {
      packets.writeString(
          command.oldId().name() + " " + command.newId().name() + " " + command.name() + suffix);
      suffix = "";
    }
    packets.end();
    for (String option : request.options()) {
      packets.writeString(option);
    }
    packets.end();
    return buffer.toByteArray();
  }
}
