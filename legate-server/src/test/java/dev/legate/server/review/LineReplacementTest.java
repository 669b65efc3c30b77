package dev.legate.server.review;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.Collectors;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class LineReplacementTest {
  @Test
  void keepsLineEndingsAndByteOrderMark() {
    assertThat(
            applyToText(
                "\uFEFFa\r\nb\r\nc",
                new LineReplacement(3, 3, List.of("y", "z")),
                new LineReplacement(1, 1, List.of("é"))))
        .isEqualTo("\uFEFFé\r\nb\r\ny\r\nz");
  }

  @Test
  void keepsBytesThatAreNotUtf8() {
    byte[] result =
        LineReplacement.applyAll(
            "é\nb\n".getBytes(ISO_8859_1), List.of(new LineReplacement(2, 2, List.of("c"))));

    assertThat(result).isEqualTo("é\nc\n".getBytes(ISO_8859_1));
  }

  @Test
  void writesAnEditedLineInTheEncodingOfTheFile() {
    byte[] result =
        LineReplacement.applyAll(
            "café = 1\nb\n".getBytes(ISO_8859_1),
            List.of(
                new LineReplacement(1, 1, List.of("café = 2")),
                new LineReplacement(2, 2, List.of("ü"))));

    assertThat(result).isEqualTo("café = 2\nü\n".getBytes(ISO_8859_1));
  }

  @Test
  void restoresTheControlCharactersThatThePageSpelledOut() {
    assertThat(
            applyToText(
                "\033[1m\rred\n",
                new LineReplacement(1, 1, List.of("<U+001B>[1m<U+000D>blue <U+0007>"))))
        .isEqualTo("\033[1m\rblue <U+0007>\n");
  }

  @Test
  void keepsTheBytesOfUnchangedLinesInTheRange() {
    assertThat(
            applyToText(
                "\033 is <U+001B>\r\nb\n",
                new LineReplacement(1, 2, List.of("<U+001B> is <U+001B>", "c"))))
        .isEqualTo("\033 is <U+001B>\r\nc\n");
  }

  @Test
  void refusesTextWhoseBytesWouldBeAGuess() {
    assertThatThrownBy(
            () -> applyToText("\033 is <U+001B>\n", new LineReplacement(1, 1, List.of("<U+001B>"))))
        .hasMessageContaining("both as text and as a character");
    assertThatThrownBy(() ->
            LineReplacement.applyAll(
                "é\n".getBytes(ISO_8859_1), List.of(new LineReplacement(1, 1, List.of("二")))))
        .hasMessageContaining("outside Latin-1");
  }

  @Test
  void refusesOverlappingRanges() {
    assertThatThrownBy(() ->
            applyToText(
                "a\nb\nc\n",
                new LineReplacement(1, 2, List.of()),
                new LineReplacement(2, 3, List.of())))
        .hasMessageContaining("line 2");
  }

  @Property
  void equalsReplacingASublist(
      @ForAll("provideLines") List<String> before,
      @ForAll("provideLines") List<String> added,
      @ForAll("provideLines") List<String> after) {
    LineReplacement replacement = new LineReplacement(before.size() + 1, before.size() + 2, added);

    assertThat(applyToText(joinLines(before) + "old\n\n" + joinLines(after), replacement))
        .isEqualTo(joinLines(before) + joinLines(added) + joinLines(after));
  }

  @Provide
  Arbitrary<List<String>> provideLines() {
    return Arbitraries.strings().withChars("a é\u0085").ofMaxLength(3).list().ofMaxSize(4);
  }

  private static String joinLines(List<String> lines) {
    return lines.stream().map(line -> line + "\n").collect(Collectors.joining());
  }

  private static String applyToText(String text, LineReplacement... replacements) {
    return new String(LineReplacement.applyAll(text.getBytes(UTF_8), List.of(replacements)), UTF_8);
  }
}
