package dev.legate.server.web.markdown;

import static org.assertj.core.api.Assertions.assertThat;

import gg.jte.html.HtmlContent;
import gg.jte.html.OwaspHtmlTemplateOutput;
import gg.jte.output.StringOutput;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.commonmark.renderer.html.HtmlRenderer;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class MarkdownTest {
  private static final String FALLBACK_NOTICE = "its source is shown";

  @Test
  void rendersHtmlAsText() {
    assertThat(renderComment("<script>run()</script>\n\na <img src=x onerror=run()>"))
        .contains("&lt;script&gt;", "&lt;img")
        .doesNotContain("<script", "<img");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "javascript:run()",
        "JaVaScRiPt:run()",
        "&#106;avascript:run()",
        "data:text/html,x"
      })
  void removesLinkDestinationWithUnlistedScheme(String destination) {
    assertThat(renderComment("[a](" + destination + ")")).contains("href=\"\"");
    assertThat(renderComment("![a](" + destination + ")")).contains("href=\"\"");
  }

  @Test
  void turnsExternalImageIntoLink() {
    assertThat(renderComment("![chart](https://example.com/a.png)"))
        .contains("href=\"https://example.com/a.png\">chart</a>")
        .doesNotContain("<img");
  }

  @Test
  void linksReferencesOutsideCode() {
    assertThat(renderComment("@asha see #12, not `#13`"))
        .contains("href=\"/pulls?q=author:asha\"", "href=\"/o/r/pull/12\"", "<code>#13</code>");
  }

  @Test
  void rendersSuggestionAgainstCommentedLines() {
    String html =
        toHtml(Markdown.renderComment("```suggestion\r\na <= b\r\n```", "/o/r", List.of("a < b")));

    assertThat(html).contains("<del>a &lt; b</del><ins>a &lt;= b</ins>");
  }

  @Test
  void resolvesDocumentLinksInRepository() {
    String source = "# Setup\n[a](a.md) [b](/b.md) ![c](c.png) [d](#setup)";

    assertThat(toHtml(Markdown.renderDocument(source, "/o/r/blob/main", "/o/r/raw/main", "docs")))
        .contains(
            "id=\"heading-setup\"",
            "\"/o/r/blob/main/docs/a.md\"",
            "\"/o/r/blob/main/b.md\"",
            "\"/o/r/raw/main/docs/c.png\"",
            "\"#heading-setup\"");
  }

  @Test
  void linksToHeadingsAndLinesOfOtherFiles() {
    String source = "[a](a.md#setup) [b](B.java#L3-L7) [c](https://example.com/#top)";

    assertThat(toHtml(Markdown.renderDocument(source, "/blob", "/raw", "")))
        .contains("/blob/a.md#heading-setup", "/blob/B.java#L3-L7", "https://example.com/#top");
  }

  @Test
  void rendersDeeplyNestedInput() {
    assertThat(renderComment(">".repeat(30_000) + "block")).contains("block");
    assertThat(renderComment("*".repeat(30_000) + "inline" + "*".repeat(30_000)))
        .contains("inline");
  }

  static Stream<Named<String>> listExpandingSources() {
    String definition = "[a]: " + "x".repeat(30_000) + "\n\n";
    return Stream.of(
        Named.of("link definition", definition + "[a] ".repeat(8000)),
        Named.of("image definition", definition + "![a] ".repeat(6000)),
        Named.of("title", "[a]: b '" + "x".repeat(30_000) + "'\n\n" + "[a] ".repeat(8000)),
        Named.of("heading", definition.replace(": ", ": //") + "# " + "![][a] ".repeat(4000)),
        Named.of("large table", createSparseTable(8000, 11_000)),
        Named.of("small table", createSparseTable(100, 100)));
  }

  @ParameterizedTest
  @MethodSource("listExpandingSources")
  void showsEscapedSourceOfTextThatExpandsPastLimit(String text) {
    String source = text + "\n\n<script>";

    assertThat(List.of(renderComment(source), renderDocument(source)))
        .allSatisfy(html ->
            assertThat(html)
                .hasSizeLessThan(source.length() + 200)
                .contains(text, "&lt;script&gt;", FALLBACK_NOTICE));
  }

  @Test
  void showsSourceOfSuggestionsThatRepeatLongLines() {
    String source = "```suggestion\n```\n".repeat(3000);

    assertThat(toHtml(Markdown.renderComment(source, "/o/r", List.of("x".repeat(40_000)))))
        .contains(FALLBACK_NOTICE);
  }

  @Test
  void showsSourceAfterTimeout() {
    Markdown markdown = new Markdown("*a*", new RenderBudget(3, Duration.ZERO));

    assertThat(toHtml(markdown.render(List.of(), HtmlRenderer.builder())))
        .contains(FALLBACK_NOTICE, "*a*");
  }

  @Test
  void rendersLongOrdinaryText() {
    assertThat(renderComment("|a|b|c|\n|-|:-:|-|\n" + "|1|`2`|#3|\n".repeat(2000)))
        .startsWith("<table>");
    assertThat(renderDocument("- Fixed **a bug** in [the parser](parser.md).\n".repeat(5000)))
        .startsWith("<ul>");
  }

  private static String createSparseTable(int columnCount, int rowCount) {
    return "|a".repeat(columnCount)
        + "\n"
        + "|-".repeat(columnCount)
        + "\n"
        + "|b\n".repeat(rowCount);
  }

  private static String renderDocument(String source) {
    return toHtml(Markdown.renderDocument(source, "/o/r/blob/main", "/o/r/raw/main", ""));
  }

  private static String renderComment(String source) {
    return toHtml(Markdown.renderComment(source, "/o/r", List.of()));
  }

  private static String toHtml(HtmlContent content) {
    StringOutput output = new StringOutput();
    content.writeTo(new OwaspHtmlTemplateOutput(output));
    return output.toString();
  }
}
