package dev.legate.server.merge.threeway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.TreeFilter;

/** Omits the files and directories of a tree that have the attribute {@code export-ignore}. */
public final class ExportFilter extends TreeFilter {
  private final Attributes attributes;

  /** With {@code detectsText}, {@code crlf} applies only to a file whose content is text. */
  public record Conversions(
      boolean ident, boolean crlf, boolean detectsText, String encoding, boolean exportSubst) {}

  public ExportFilter(ObjectReader reader, ObjectId treeId) {
    this.attributes = new Attributes(reader, treeId, new MergeBudget(reader));
  }

  @Override
  public boolean include(TreeWalk walk) throws IOException {
    String path = new String(walk.getRawPath(), ISO_8859_1) + (walk.isSubtree() ? "/" : "");
    return !attributes.getValue(path, "export-ignore").equals(Attributes.SET);
  }

  @Override
  public boolean shouldBeRecursive() {
    return false;
  }

  @Override
  public TreeFilter clone() {
    return this;
  }

  /** Returns how {@code git archive} converts the current file. */
  public Conversions getConversions(TreeWalk walk) throws IOException {
    Map<String, String> values = new HashMap<>();
    if (!FileMode.SYMLINK.equals(walk.getRawMode(0))
        && !FileMode.GITLINK.equals(walk.getRawMode(0))) {
      values.putAll(attributes.getValues(new String(walk.getRawPath(), ISO_8859_1)));
      values.values().removeIf(Attributes.UNSPECIFIED::equals);
    }
    // The attribute crlf is the predecessor of text.
    String text = values.getOrDefault("text", values.getOrDefault("crlf", Attributes.SET));
    return new Conversions(
        Attributes.SET.equals(values.get("ident")),
        "crlf".equals(values.get("eol")) && !text.equals(Attributes.UNSET),
        text.equals("auto"),
        values.getOrDefault("working-tree-encoding", ""),
        Attributes.SET.equals(values.get("export-subst")));
  }
}
