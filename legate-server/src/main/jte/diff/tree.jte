@import dev.legate.server.web.diff.FileTree
@import java.util.Set
@param FileTree tree
@param Set<String> viewedPaths
<ul>
@for(var directory : tree.listDirectories().entrySet())
  <li><details open="${directory.getValue().isOpen()}">
    <summary>${directory.getKey()}</summary>
    @template.diff.tree(directory.getValue(), viewedPaths)
  </details></li>
@endfor
@for(FileTree.Entry file : tree.files())
  <li><a href="${file.url()}" title="${file.diff().path()}" class="${viewedPaths.contains(file.diff().path()) ? "viewed" : null}" data-change="${file.diff().change().type().name().charAt(0)}">${file.name()}</a></li>
@endfor
</ul>
