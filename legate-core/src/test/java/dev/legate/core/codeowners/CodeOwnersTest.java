package dev.legate.core.codeowners;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CodeOwnersTest {
  @ParameterizedTest
  @CsvSource(
      textBlock =
          """
          *,              a/b/c.txt,           true
          *.js,           src/app.js,          true
          *.js,           src/app.json,        false
          /build/logs/,   build/logs/a/b.log,  true
          /build/logs/,   x/build/logs/a.log,  false
          /build/logs/,   build/logs,          false
          docs/*,         docs/start.md,       true
          docs/*,         docs/guide/start.md, false
          apps/,          x/apps/y/z,          true
          /apps,          apps/y/z,            true
          /apps,          apps2/y,             false
          **/logs,        a/b/logs/c,          true
          a/**/b,         a/b,                 true
          a/**/b,         a/x/y/b,             true
          a/**,           a/x/y,               true
          file?.txt,      file1.txt,           true
          README,         readme,              false
          my\\ files/,    my files/a,          true
          app/\\[id]/,    app/[id]/page.tsx,   true
          {{name}}/,      {{name}}/a,          true
          @types/,        @types/a,            true
          *@2x.png,       logo@2x.png,         true
          logo\\@2x.png,  logo@2x.png,         true
          \\#notes,       '#notes',            true
          /दस्तावेज़/,    दस्तावेज़/a.md,      true
          """)
  void matchesPathsAsGitHubDoes(String pattern, String path, boolean expectedMatch) {
    assertThat(parseText(pattern + " @asha").findRule(path).isPresent()).isEqualTo(expectedMatch);
  }

  @Test
  void lastMatchWinsAndMayHaveNoOwner() {
    CodeOwners file =
        parseText("* @asha\n/src/ @Acme/Core ben@example.com # reviewers\n/src/generated\n");

    assertThat(file.findRule("README").orElseThrow().owners()).containsExactly("@asha");
    assertThat(file.findRule("src/a").orElseThrow().owners())
        .containsExactly("@acme/core", "ben@example.com");
    assertThat(file.findRule("src/generated/a").orElseThrow().owners()).isEmpty();
  }

  @Test
  void underscoreIsNotTakenForAnEscape() {
    assertThat(parseText(".*_history @asha").errors()).isEmpty();
    assertThat(parseText(".*\\.java @asha").errors()).hasSize(1);
  }

  @Test
  void composedAndDecomposedAccentsMatch() {
    assertThat(parseText("/café/ @asha").findRule("cafe\u0301/menu")).isPresent();
  }

  @Test
  void invalidLinesAreReportedByNumber() {
    assertThat(parseText("* asha\n!x @asha\n[Docs]\n* @a,@b\n").errors())
        .extracting(error -> error.substring(0, 14))
        .containsExactly("line 1: owner ", "line 2: negate", "line 3: sectio", "line 4: owner ");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = ';',
      textBlock =
          """
          *.[ch] @ben;       character class
          app/[id]/ @ben;    character class
          *.{c,h} @ben;      alternatives
          *.(c|h) @ben;      alternatives
          ./src/ @ben;       segment
          docs/../src @ben;  segment
          src\\main @ben;    escapes nothing
          @ben;              looks like an owner
          @acme/core @ben;   looks like an owner
          ben@example.com;   looks like an owner
          *.c@ben;           looks like an owner
          """)
  void lineThatCannotMatchItsFilesIsAnError(String line, String expectedCause) {
    CodeOwners file = parseText("* @asha\n" + line);

    assertThat(file.errors()).singleElement().asString().contains("line 2", expectedCause);
    assertThat(file.findRule("CODEOWNERS").orElseThrow().owners())
        .containsExactly(CodeOwners.ADMINISTRATOR);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"src/\"",
        "'src/'",
        "`src/`",
        "\u201csrc/\u201d",
        "src/\"",
        "*.c;*.h",
        "src/;",
        "src/:",
        "^src/",
        ".*\\.c",
        "*.c$",
        "*.{c}",
        "~/src",
        "src/\u200b",
        "\uff0a.c",
        "src\uff0fmain"
      })
  void patternWithATypingErrorIsAnError(String pattern) {
    CodeOwners file = parseText("* @asha\n" + pattern + " @ben");

    assertThat(file.errors()).singleElement().asString().contains("line 2", pattern);
    assertThat(file.findRule("src/main.c").orElseThrow().owners())
        .containsExactly(CodeOwners.ADMINISTRATOR);
  }

  @ParameterizedTest
  @ValueSource(strings = {"it's.txt", "routes/$id.tsx", "a^b", "a:b", ".*", "*~", "\\\"a\\;b\\$"})
  void punctuationInANameIsLiteral(String pattern) {
    CodeOwners file = parseText(pattern + " @asha");

    assertThat(file.errors()).isEmpty();
    assertThat(file.findRule(pattern.replace("\\", ""))).isPresent();
  }

  @Test
  void otherEncodingsAreReported() {
    assertThat(CodeOwners.parse("* @asha".getBytes(StandardCharsets.UTF_16)).errors())
        .singleElement()
        .asString()
        .contains("UTF-16");
    assertThat(CodeOwners.parse("# é\n/café @asha".getBytes(ISO_8859_1)).errors())
        .singleElement()
        .asString()
        .contains("line 2", "UTF-8");
  }

  @Test
  void manyWildcardsDoNotBacktrackExponentially() {
    CodeOwners file = parseText("**/a/".repeat(40) + "*a".repeat(40) + "b @asha");

    assertThat(file.findRule("a/".repeat(200) + "a".repeat(200))).isEmpty();
  }

  @Property
  void layoutDoesNotChangeTheRules(
      @ForAll boolean byteOrderMark,
      @ForAll("provideLineEndings") String ending,
      @ForAll("provideSpaces") String space) {
    String text =
        String.join(
            ending,
            "*" + space + "@ASHA" + space,
            space + "# note",
            space,
            space + "/src/" + space + "@Ben");
    CodeOwners file = parseText((byteOrderMark ? "\uFEFF" : "") + text);

    assertThat(file.errors()).isEmpty();
    assertThat(file.rules())
        .extracting(rule -> rule.pattern() + " " + rule.owners())
        .containsExactly("* [@asha]", "/src/ [@ben]");
  }

  @Property
  void everyLineIsARuleOrAnError(
      @ForAll("provideLines") String line, @ForAll("provideLines") String path) {
    CodeOwners file = parseText("* @asha\nx" + line);

    assertThat(file.rules().size() + file.errors().size()).isEqualTo(2);
    assertThat(file.findRule("x" + path)).isPresent();
  }

  @Provide
  Arbitrary<String> provideLineEndings() {
    return Arbitraries.of("\n", "\r\n", "\r", "\n\n");
  }

  @Provide
  Arbitrary<String> provideSpaces() {
    return Arbitraries.strings().withChars(" \t\u00a0\u3000").ofMinLength(1).ofMaxLength(4);
  }

  @Provide
  Arbitrary<String> provideLines() {
    return Arbitraries.strings().withChars("ab/*?\\ @#![é").ofMaxLength(20);
  }

  private static CodeOwners parseText(String text) {
    return CodeOwners.parse(text.getBytes(UTF_8));
  }
}
