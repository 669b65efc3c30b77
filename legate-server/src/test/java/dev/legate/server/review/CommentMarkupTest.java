package dev.legate.server.review;

import static org.assertj.core.api.Assertions.assertThat;

import dev.legate.server.web.markdown.Markdown;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class CommentMarkupTest {
  @Test
  void findsMentionsOnlyInProse() {
    String markdown =
        """
        @asha, ask (@ben.k). Not mail@example.com, `@Override` or @acme/team. Thanks @chen.
        > @quoted
        ```java
        @Test
        ```
        """;

    assertThat(CommentMarkup.listMentions(markdown)).containsExactly("asha", "ben.k", "chen");
  }

  @Test
  void emptySuggestionDeletesAndLongerFenceNests() {
    assertThat(
            Markdown.listSuggestions("```suggestion\n```\n  ````suggestion\n  ```\n    x\n  ````"))
        .containsExactly(List.of(), List.of("```", "  x"));
  }

  @Test
  void findsExactlyTheSuggestionsThatThePageShows() {
    assertThat(
            Markdown.listSuggestions(
                "> ```suggestion\n> shown\n> ```\n\n<!--\n```suggestion\nother\n```\n-->"))
        .containsExactly(List.of("shown"));
  }

  @Property
  void suggestionKeepsItsLinesExactly(
      @ForAll("provideLines") List<String> lines, @ForAll boolean crlf) {
    String markdown =
        Stream.of(List.of("Try:", "```suggestion"), lines, List.of("```", "Done"))
            .flatMap(List::stream)
            .collect(Collectors.joining(crlf ? "\r\n" : "\n"));

    assertThat(Markdown.listSuggestions(markdown)).containsExactly(lines);
    assertThat(CommentMarkup.listMentions(markdown)).isEmpty();
  }

  @Provide
  Arbitrary<List<String>> provideLines() {
    return Arbitraries.strings().withChars("a @\t>~é").ofMaxLength(8).list().ofMaxSize(5);
  }
}
