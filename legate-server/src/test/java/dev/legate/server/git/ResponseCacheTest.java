package dev.legate.server.git;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import com.google.common.hash.HashCode;
import dev.legate.storage.admission.Task;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import org.junit.jupiter.api.Test;

class ResponseCacheTest {
  private static final HashCode KEY = HashCode.fromInt(1);

  private final ResponseCache cache = new ResponseCache(400_000, new SimpleMeterRegistry());
  private int computationCount;

  @Test
  void computesARepeatedResponseOnce() throws IOException {
    assertThat(fetch(100_000)).hasSize(100_000).isEqualTo(fetch(100_000));
    assertThat(computationCount).isEqualTo(1);
  }

  @Test
  void streamsAResponseThatIsTooLargeToKeep() throws IOException {
    assertThat(fetch(300_000)).hasSize(300_000).isEqualTo(fetch(300_000));
    assertThat(computationCount).isEqualTo(2);
  }

  @Test
  void neverKeepsAPartialResponse() throws IOException {
    assertThatIOException()
        .isThrownBy(() ->
            cache.write(
                KEY,
                Task.UNLIMITED,
                OutputStream.nullOutputStream(),
                output -> {
                  output.write(1);
                  throw new IOException("disk failure");
                }));

    assertThat(fetch(10)).hasSize(10);
  }

  @Test
  void computesThePackOfAMovingTipOnce() throws IOException {
    for (int tip = 0; tip < 50; tip++) {
      for (int clone = 0; clone < 30; clone++) {
        cache.write(
            HashCode.fromInt(tip),
            Task.UNLIMITED,
            OutputStream.nullOutputStream(),
            output -> {
              computationCount++;
              output.write(new byte[50_000]);
            });
      }
    }
    assertThat(computationCount).isEqualTo(50);
  }

  private byte[] fetch(int byteCount) throws IOException {
    ByteArrayOutputStream response = new ByteArrayOutputStream();
    cache.write(
        KEY,
        Task.UNLIMITED,
        response,
        output -> {
          computationCount++;
          for (int i = 0; i < byteCount; i++) {
            output.write(i % 251);
          }
        });
    assertThat(response.toByteArray()).endsWith((byte) ((byteCount - 1) % 251));
    return response.toByteArray();
  }
}
