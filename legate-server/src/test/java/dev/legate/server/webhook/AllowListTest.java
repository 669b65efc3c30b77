package dev.legate.server.webhook;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.legate.core.RefusedException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AllowListTest {
  private final AllowList allowList =
      new AllowList(List.of(" CI.example.com:443", "*.bots.example.com"));

  @ParameterizedTest
  @ValueSource(strings = {"https://ci.EXAMPLE.com/hook", "http://a.b.bots.example.com:8080"})
  void acceptsListedDestination(String url) {
    assertThat(allowList.requireAllowed(url)).hasToString(url);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "http://ci.example.com/",
        "https://ci.example.com.invalid/",
        "https://ci.example.com@host.invalid/",
        "https://otherbots.example.com/",
        "http://a.bots.example.com:99999/",
        "ftp://a.bots.example.com/"
      })
  void refusesOtherDestination(String url) {
    assertThatThrownBy(() -> allowList.requireAllowed(url)).isInstanceOf(RefusedException.class);
  }

  @Test
  void refusesEntryThatIsUrl() {
    assertThatThrownBy(() -> new AllowList(List.of("https://ci.example.com")))
        .hasMessageContaining("catalog.webhookAllowList");
  }
}
