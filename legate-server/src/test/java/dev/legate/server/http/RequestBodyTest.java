package dev.legate.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.server.Fuzzer;
import dev.legate.storage.admission.Task;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class RequestBodyTest {
  record Input(String title, List<Long> ids, Instant expiresAt, Map<String, Object> config) {}

  @Test
  void decodesRepeatedAndEmptyFormFields() throws IOException {
    assertThat(readBody("a=1+%2B%C3%BC=&b&a=%26").parseForm())
        .isEqualTo(Map.of("a", List.of("1 +ü=", "&"), "b", List.of("")));
  }

  @Test
  void refusesBodiesOfManyShortTokens() {
    assertThatThrownBy(() -> readBody("a&".repeat(10_001)).parseForm())
        .hasMessageContaining("10000 fields");
    assertThatThrownBy(
            () -> readBody("{\"ids\":[" + "1,".repeat(200_000) + "1]}").parseJson(Input.class))
        .isInstanceOf(HttpError.class)
        .hasMessageContaining("200000");
  }

  @Test
  void parsesFuzzedBodies() throws Exception {
    new Fuzzer("a=1+%2B%C3%BC&b=")
        .allowRefusal(HttpError.class)
        .fuzzText(input -> {
          var _ = readBody(input).parseForm();
        });
    new Fuzzer(
            "{\"title\":\"a\\n\",\"ids\":[1],\"expires_at\":\"2030-01-01T00:00:00Z\",\"config\":{\"a\":[{}]}}")
        .allowRefusal(HttpError.class)
        .fuzzText(input -> {
          var _ = readBody(input).parseJson(Input.class);
        });
  }

  @Test
  void refusesTextThatUtf8CannotEncode() throws IOException {
    for (String json :
        List.of(
            "{\"title\":\"a\\ud83d\"}",
            "{\"config\":{\"\\ude00\":1}}",
            "{\"config\":{\"a\":[\"\\ude00\\ud83d\"]}}")) {
      assertThatThrownBy(() -> readBody(json).parseJson(Input.class)).isInstanceOf(HttpError.class);
    }
    assertThat(readBody("{\"title\":\"\\ud83d\\ude00\"}").parseJson(Input.class).title())
        .isEqualTo(Character.toString(0x1f600));
  }

  private static RequestBody readBody(String text) throws IOException {
    return RequestBody.read(
        new ByteArrayInputStream(text.getBytes(UTF_8)),
        -1,
        RequestBody.MAX_BYTES,
        Task.UNLIMITED.newReservation());
  }
}
