package dev.legate.server.merge.threeway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.ObjectReader;
import org.eclipse.jgit.treewalk.TreeWalk;
import org.eclipse.jgit.treewalk.filter.TreeFilter;

/** Omits the files and directories of a tree that have the attribute {@code export-ignore}. */
public final class ExportFilter extends TreeFilter {
  private final Attributes attributes;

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

  /** Returns the attributes by which {@code git archive} would convert the current file. */
  public List<String> listConversions(TreeWalk walk) throws IOException {
    Map<String, String> values = attributes.getValues(new String(walk.getRawPath(), ISO_8859_1));
    return values.entrySet().stream()
        .filter(entry ->
            switch (entry.getKey()) {
              case "export-subst", "ident" -> entry.getValue().equals(Attributes.SET);
              case "eol" ->
                  entry.getValue().equals("crlf") && !Attributes.UNSET.equals(values.get("text"));
              case "working-tree-encoding" ->
                  !List.of(Attributes.UNSET, Attributes.UNSPECIFIED).contains(entry.getValue());
              default -> false;
            })
        .map(Map.Entry::getKey)
        .toList();
  }
}
