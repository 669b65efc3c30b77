package dev.legate.server.web.markdown;

import java.util.regex.Pattern;
import org.commonmark.node.AbstractVisitor;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.node.Text;

/**
 * Resolves paths against the repository, and turns external images into links: the content security
 * policy would block them, because loading one tells its host who reads a private page.
 */
final class LinkRewriter extends AbstractVisitor {
  private static final Pattern EXTERNAL_URL = Pattern.compile("[a-zA-Z][a-zA-Z0-9+.-]*:|//");

  /** Heading IDs are in lower case, so {@code #L1} names a line. */
  private static final Pattern HEADING_FRAGMENT = Pattern.compile("#(?!L\\d|$)");

  private final RenderBudget budget;
  private final String linkRootUrl;
  private final String imageRootUrl;
  private final String directoryPrefix;

  LinkRewriter(RenderBudget budget, String linkRootUrl, String imageRootUrl, String directory) {
    this.budget = budget;
    this.linkRootUrl = linkRootUrl;
    this.imageRootUrl = imageRootUrl;
    this.directoryPrefix = directory.isEmpty() ? "/" : "/" + directory + "/";
  }

  @Override
  public void visit(Link link) {
    String destination = link.getDestination();
    // Any number of links can share one long definition.
    budget.chargeCharacters(destination.length());
    if (!EXTERNAL_URL.matcher(destination).lookingAt()) {
      String target =
          HEADING_FRAGMENT.matcher(destination).replaceFirst("#" + Markdown.HEADING_ID_PREFIX);
      link.setDestination(target.startsWith("#") ? target : resolvePath(linkRootUrl, target));
    }
    visitChildren(link);
  }

  @Override
  public void visit(Image image) {
    String destination = image.getDestination();
    budget.chargeCharacters(destination.length());
    if (!EXTERNAL_URL.matcher(destination).lookingAt()) {
      image.setDestination(resolvePath(imageRootUrl, destination));
      return;
    }
    Node label = image.getFirstChild() instanceof Text text ? text : new Text(destination);
    if (image.getParent() instanceof Link) {
      image.insertBefore(label);
    } else {
      Link link = new Link(destination, image.getTitle());
      link.appendChild(label);
      image.insertBefore(link);
    }
    image.unlink();
  }

  private String resolvePath(String rootUrl, String path) {
    budget.chargeCharacters(rootUrl.length() + directoryPrefix.length());
    return rootUrl + (path.startsWith("/") ? "" : directoryPrefix) + path;
  }
}
