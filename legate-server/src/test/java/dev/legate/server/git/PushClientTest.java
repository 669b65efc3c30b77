package dev.legate.server.git;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.core.proto.TruncatedGeneration;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PushClientTest {
  @ParameterizedTest
  @CsvSource({
    "git/2.29.0, GIT",
    "git/2.47.1.windows.1, GIT",
    "git/2.39.5 (Apple Git-154), GIT",
    "git/3.0.0, GIT",
    "git/2.28.0, OLD_GIT",
    "git/1.8.3.1, OLD_GIT",
    "git/2.0 (libgit2 1.8.1), UNIDENTIFIED",
    "git/isomorphic-git@1.27.1, UNIDENTIFIED",
    "JGit/7.1.0, UNIDENTIFIED",
  })
  void classifiesUserAgent(String userAgent, PushClient expected) {
    assertThat(PushClient.ofUserAgent(userAgent)).isEqualTo(expected);
  }

  @Test
  void decodesWhatEachVersionEchoes() {
    for (int generation = 0; generation < 13; generation++) {
      Set<String> echoed = Set.of(PushClient.GIT.encodeGeneration(generation).split(" "));
      Set<String> echoedByOldGit =
          PushClient.OLD_GIT.encodeGeneration(generation).contains("agent=")
              ? Set.of("agent=git/2.25.1")
              : Set.of();

      assertThat(PushClient.GIT.decodeGeneration(echoed))
          .map(TruncatedGeneration::getResidue)
          .contains(generation % 4);
      assertThat(PushClient.OLD_GIT.decodeGeneration(echoedByOldGit))
          .map(TruncatedGeneration::getResidue)
          .contains(generation % 2);
      assertThat(PushClient.NOT_REPEATING.decodeGeneration(echoed)).isEmpty();
    }
  }

  @Test
  void ignoresClientThatOnlyHasGitsUserAgent() {
    assertThat(PushClient.GIT.decodeGeneration(Set.of("report-status", "agent=git/2.39.5")))
        .isEmpty();
  }
}
