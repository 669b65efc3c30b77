package dev.legate.server.web.markdown;

import dev.legate.server.diff.InvisibleCharacters;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.commonmark.node.FencedCodeBlock;
import org.commonmark.node.Node;
import org.commonmark.renderer.NodeRenderer;
import org.commonmark.renderer.html.CoreHtmlNodeRenderer;
import org.commonmark.renderer.html.HtmlNodeRendererContext;
import org.commonmark.renderer.html.HtmlWriter;

/** Renders a {@code suggestion} code block as a diff against the commented lines. */
record SuggestionRenderer(HtmlNodeRendererContext context, List<String> commentedLines)
    implements NodeRenderer {
  static final String LANGUAGE = "suggestion";

  static boolean isSuggestion(FencedCodeBlock block) {
    return LANGUAGE.equalsIgnoreCase(block.getInfo());
  }

  @Override
  public Set<Class<? extends Node>> getNodeTypes() {
    return Set.of(FencedCodeBlock.class);
  }

  @Override
  public void render(Node node) {
    FencedCodeBlock block = (FencedCodeBlock) node;
    if (!isSuggestion(block)) {
      new CoreHtmlNodeRenderer(context).render(block);
      return;
    }
    HtmlWriter writer = context.getWriter();
    writer.tag("figure", Map.of("class", "suggestion"));
    writeElement("figcaption", "Suggested change");
    commentedLines.forEach(line -> writeElement("del", line));
    block.getLiteral().lines().forEach(line -> writeElement("ins", line));
    writer.tag("/figure");
  }

  private void writeElement(String tagName, String text) {
    HtmlWriter writer = context.getWriter();
    writer.tag(tagName);
    writer.text(InvisibleCharacters.revealAll(text));
    writer.tag("/" + tagName);
  }
}
