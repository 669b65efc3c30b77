package dev.legate.server.ssh;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

class BoundedChannelSessionTest {
  private static final byte[] DATA = new byte[1024];

  private final BoundedChannelSession channel = new BoundedChannelSession();

  @Test
  void limitsInputBeforeTheCommandAnswers() throws IOException {
    channel.doWriteData(DATA, 0, DATA.length);

    assertThatThrownBy(() -> channel.doWriteData(DATA, 0, 1))
        .hasMessage("The client sent 1025 bytes before an answer");
  }

  @Test
  void takesMoreInputAfterTheCommandAnswers() throws IOException {
    channel.doWriteData(DATA, 0, DATA.length);
    channel.recordAnswer();

    assertThatCode(() -> channel.doWriteData(DATA, 0, DATA.length)).doesNotThrowAnyException();
  }

  @Test
  void keepsOnlyAShortProtocolVariable() {
    channel.addEnvVariable("GIT_PROTOCOL", "version=2");
    channel.addEnvVariable("GIT_PROTOCOL", "x".repeat(201));
    channel.addEnvVariable("LANG", "C");

    assertThat(channel.getEnvironment().getEnv()).isEqualTo(Map.of("GIT_PROTOCOL", "version=2"));
  }
}
