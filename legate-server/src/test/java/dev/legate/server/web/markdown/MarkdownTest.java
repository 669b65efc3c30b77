package dev.legate.server.web.markdown;

import static org.assertj.core.api.Assertions.assertThat;

import gg.jte.html.HtmlContent;
import gg.jte.html.OwaspHtmlTemplateOutput;
import gg.jte.output.StringOutput;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarkdownTest {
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
  void rendersDeeplyNestedInput() {
    assertThat(renderComment(">".repeat(30_000) + "block")).contains("block");
    assertThat(renderComment("*".repeat(30_000) + "inline" + "*".repeat(30_000)))
        .contains("inline");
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
