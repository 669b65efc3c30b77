package dev.legate.server.web.markdown;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Link;
import org.commonmark.node.Text;

/** Links {@code #123} to that review, and a mention to the user's reviews. */
final class ReferenceLinker extends AbstractVisitor {
  private static final Pattern REFERENCE =
      Pattern.compile("(?<![\\w/])(?:#(?<number>\\d{1,10})|@(?<login>\\w[\\w-]{0,38}))\\b(?!/)");

  private final String projectUrl;

  ReferenceLinker(String projectUrl) {
    this.projectUrl = projectUrl;
  }

  @Override
  public void visit(Link link) {
    // Links cannot nest.
  }

  @Override
  public void visit(Text text) {
    String literal = text.getLiteral();
    int position = 0;
    for (Matcher matcher = REFERENCE.matcher(literal); matcher.find(); position = matcher.end()) {
      String number = matcher.group("number");
      Link link =
          new Link(
              number == null
                  ? "/pulls?q=author:" + matcher.group("login")
                  : projectUrl + "/pull/" + number,
              null);
      link.appendChild(new Text(matcher.group()));
      text.insertBefore(new Text(literal.substring(position, matcher.start())));
      text.insertBefore(link);
    }
    text.setLiteral(literal.substring(position));
  }
}
