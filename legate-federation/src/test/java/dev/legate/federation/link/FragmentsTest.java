package dev.legate.federation.link;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.legate.cluster.tls.NodeIdentity;
import dev.legate.federation.proto.SiteRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class FragmentsTest {
  private static final NodeIdentity CALLER = new NodeIdentity("bangalore", "bangalore-1");

  private final Random random = new Random(1);
  private final Fragments receiver = new Fragments(Duration.ofHours(1));

  @Test
  void joinsEachOfSeveralInterleavedRequestsOnce() {
    List<SiteRequest> requests =
        List.of(
            createRequest(1),
            createRequest(13_000),
            createRequest(13_001),
            createRequest(1_000_003));
    List<SiteRequest> fragments = new ArrayList<>();
    requests.forEach(request -> fragments.addAll(Fragments.splitRequest(request, 8)));
    Collections.shuffle(fragments, random);

    assertThat(fragments).hasSize(1 + 1 + 2 + 8);
    assertThat(fragments.stream().flatMap(part -> receiver.joinRequest(CALLER, part).stream()))
        .containsExactlyInAnyOrderElementsOf(requests);
  }

  @Test
  void joinsNoFragmentsOfDifferentCallers() {
    List<SiteRequest> fragments = Fragments.splitRequest(createRequest(20_000), 8);

    assertThat(receiver.joinRequest(CALLER, fragments.getFirst())).isEmpty();
    assertThat(receiver.joinRequest(new NodeIdentity("austin", "austin-1"), fragments.getLast()))
        .isEmpty();
  }

  private SiteRequest createRequest(int byteCount) {
    byte[] body = new byte[byteCount];
    random.nextBytes(body);
    return SiteRequest.newBuilder().setMethod("Test").setBody(ByteString.copyFrom(body)).build();
  }
}
