package dev.legate.server.web.markdown;

import com.google.common.base.Ascii;
import gg.jte.html.HtmlContent;
import java.io.StringWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.commonmark.Extension;
import org.commonmark.ext.autolink.AutolinkExtension;
import org.commonmark.ext.gfm.strikethrough.StrikethroughExtension;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.ext.heading.anchor.HeadingAnchorExtension;
import org.commonmark.ext.task.list.items.TaskListItemsExtension;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.FencedCodeBlock;
import org.commonmark.node.Node;
import org.commonmark.node.Visitor;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.DefaultUrlSanitizer;
import org.commonmark.renderer.html.HtmlRenderer;

/**
 * The only source of HTML that templates do not escape. HTML in the input stays text, and a link
 * keeps its destination only if that is relative or uses HTTP, HTTPS or mailto. A document that
 * exceeds its {@link RenderBudget} is shown as its source.
 */
public final class Markdown {
  /** Keeps heading IDs apart from the IDs that scripts rely on. */
  static final String HEADING_ID_PREFIX = "heading-";

  /** The renderer is recursive. Deeper nesting is rendered as plain text. */
  private static final int MAX_NESTING_DEPTH = 50;

  private static final Duration TIMEOUT = Duration.ofSeconds(3);

  private static final List<Extension> EXTENSIONS =
      List.of(
          AutolinkExtension.create(),
          StrikethroughExtension.create(),
          TablesExtension.create(),
          TaskListItemsExtension.create());

  private final String source;
  private final RenderBudget budget;

  Markdown(String source, RenderBudget budget) {
    this.source = source;
    this.budget = budget;
  }

  /**
   * Renders a comment or a description, with line breaks, mentions and review references.
   *
   * @param commentedLines the lines that a {@code suggestion} block would replace
   */
  public static HtmlContent renderComment(
      String source, String projectUrl, List<String> commentedLines) {
    long lineLength = commentedLines.stream().mapToLong(line -> line.length() + 1L).sum();
    RenderBudget budget = new RenderBudget(source.length() + lineLength, TIMEOUT);
    return new Markdown(source, budget)
        .render(
            List.of(
                new LinkRewriter(budget, projectUrl + "/blob/HEAD", projectUrl + "/raw/HEAD", ""),
                new ReferenceLinker(projectUrl)),
            HtmlRenderer.builder()
                .softbreak("<br>\n")
                .nodeRendererFactory(context -> new SuggestionRenderer(context, commentedLines)));
  }

  /**
   * Renders a file of a repository.
   *
   * @param linkRootUrl the URL against which paths in links are resolved
   * @param imageRootUrl the same for images
   * @param directory the URL-encoded directory of the file, empty for the root
   */
  public static HtmlContent renderDocument(
      String source, String linkRootUrl, String imageRootUrl, String directory) {
    RenderBudget budget = new RenderBudget(source.length(), TIMEOUT);
    Extension anchors = HeadingAnchorExtension.builder().idPrefix(HEADING_ID_PREFIX).build();
    return new Markdown(source, budget)
        .render(
            List.of(new LinkRewriter(budget, linkRootUrl, imageRootUrl, directory)),
            HtmlRenderer.builder().extensions(List.of(anchors)));
  }

  /** Returns the lines of each suggestion that {@link #renderComment} shows. */
  public static List<List<String>> listSuggestions(String source) {
    if (!Ascii.toLowerCase(source).contains(SuggestionRenderer.LANGUAGE)) {
      return List.of();
    }
    List<List<String>> suggestions = new ArrayList<>();
    Visitor collector =
        new AbstractVisitor() {
          @Override
          public void visit(FencedCodeBlock block) {
            if (SuggestionRenderer.isSuggestion(block)) {
              suggestions.add(block.getLiteral().lines().toList());
            }
          }
        };
    try {
      new Markdown(source, new RenderBudget(source.length(), TIMEOUT))
          .parseSource()
          .accept(collector);
      return suggestions;
    } catch (RenderBudget.ExceededException | IllegalArgumentException _) {
      return List.of();
    }
  }

  HtmlContent render(List<Visitor> rewriters, HtmlRenderer.Builder renderer) {
    try {
      Node document = parseSource();
      rewriters.forEach(document::accept);
      String html = renderHtml(document, renderer);
      return output -> output.writeContent(html);
    } catch (RenderBudget.ExceededException | IllegalArgumentException _) {
      // The parser reports its own limits with IllegalArgumentException.
      return output -> {
        output.writeContent(
            "<p class=\"muted small\">This text is too complex to format, so its source is shown.</p>"
                + "<pre class=\"preformatted\">\n");
        output.setContext("pre", null);
        output.writeUserContent(source);
        output.writeContent("</pre>");
      };
    }
  }

  private Node parseSource() {
    budget.chargeSource(source);
    return Parser.builder()
        .extensions(List.of(budget))
        .extensions(EXTENSIONS)
        .maxOpenBlockParsers(MAX_NESTING_DEPTH)
        .maxInlineNesting(MAX_NESTING_DEPTH)
        .build()
        .parse(source);
  }

  private String renderHtml(Node document, HtmlRenderer.Builder builder) {
    StringWriter html =
        new StringWriter() {
          @Override
          public void write(String text) {
            budget.chargeCharacters(text.length());
            super.write(text);
          }
        };
    builder
        .extensions(EXTENSIONS)
        .escapeHtml(true)
        .sanitizeUrls(true)
        .urlSanitizer(new DefaultUrlSanitizer(List.of("http", "https", "mailto")))
        .attributeProviderFactory(context ->
            (node, tagName, attributes) -> {
              if (tagName.equals("input")) {
                attributes.put("aria-label", "Task done");
              }
            })
        .build()
        .render(document, html);
    return html.toString();
  }
}
