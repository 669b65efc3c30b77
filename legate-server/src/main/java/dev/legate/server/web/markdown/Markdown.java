package dev.legate.server.web.markdown;

import gg.jte.html.HtmlContent;
import java.util.List;
import org.commonmark.Extension;
import org.commonmark.ext.autolink.AutolinkExtension;
import org.commonmark.ext.gfm.strikethrough.StrikethroughExtension;
import org.commonmark.ext.gfm.tables.TablesExtension;
import org.commonmark.ext.heading.anchor.HeadingAnchorExtension;
import org.commonmark.ext.task.list.items.TaskListItemsExtension;
import org.commonmark.node.Node;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.html.DefaultUrlSanitizer;
import org.commonmark.renderer.html.HtmlRenderer;

/**
 * The only source of HTML that templates do not escape. HTML in the input stays text, and a link
 * keeps its destination only if that is relative or uses HTTP, HTTPS or mailto.
 */
public final class Markdown {
  /** Keeps heading IDs apart from the IDs that scripts rely on. */
  static final String HEADING_ID_PREFIX = "heading-";

  /** The renderer is recursive. Deeper nesting is rendered as plain text. */
  private static final int MAX_NESTING_DEPTH = 50;

  private static final List<Extension> EXTENSIONS =
      List.of(
          AutolinkExtension.create(),
          StrikethroughExtension.create(),
          TablesExtension.create(),
          TaskListItemsExtension.create());
  private static final Parser PARSER =
      Parser.builder()
          .extensions(EXTENSIONS)
          .maxOpenBlockParsers(MAX_NESTING_DEPTH)
          .maxInlineNesting(MAX_NESTING_DEPTH)
          .build();

  private Markdown() {}

  /**
   * Renders a comment or a description, with line breaks, mentions and review references.
   *
   * @param commentedLines the lines that a {@code suggestion} block would replace
   */
  public static HtmlContent renderComment(
      String source, String projectUrl, List<String> commentedLines) {
    Node document = PARSER.parse(source);
    document.accept(new LinkRewriter(projectUrl + "/blob/HEAD", projectUrl + "/raw/HEAD", ""));
    document.accept(new ReferenceLinker(projectUrl));
    return renderHtml(
        document,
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
    Node document = PARSER.parse(source);
    document.accept(new LinkRewriter(linkRootUrl, imageRootUrl, directory));
    Extension anchors = HeadingAnchorExtension.builder().idPrefix(HEADING_ID_PREFIX).build();
    return renderHtml(document, HtmlRenderer.builder().extensions(List.of(anchors)));
  }

  private static HtmlContent renderHtml(Node document, HtmlRenderer.Builder builder) {
    String html =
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
            .render(document);
    return output -> output.writeContent(html);
  }
}
