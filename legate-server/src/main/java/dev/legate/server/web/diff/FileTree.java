package dev.legate.server.web.diff;

import com.google.common.base.Splitter;
import dev.legate.server.diff.FileDiff;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;

/** A directory of changed files. */
public final class FileTree {
  /** The template is recursive, so deeper directories become part of the file's name. */
  private static final Splitter PATH_SPLITTER = Splitter.on('/').limit(32);

  private static final int HEAP_BYTES_PER_ENTRY = 256;

  private final SequencedMap<String, FileTree> directories = new LinkedHashMap<>();
  private final List<Entry> files = new ArrayList<>();
  private boolean open;

  /** A link to a file, which may be on another page of the diff. */
  public record Entry(String name, FileDiff diff, String url) {}

  static long estimateHeapBytes(FileDiff file, String pageUrl) {
    return HEAP_BYTES_PER_ENTRY + (long) file.path().length() + pageUrl.length();
  }

  /** Adds {@code file}. An empty {@code pageUrl} means the current page, and opens its parents. */
  void addFile(FileDiff file, String pageUrl) {
    List<String> segments = PATH_SPLITTER.splitToList(file.path());
    FileTree directory = this;
    for (String name : segments.subList(0, segments.size() - 1)) {
      directory = directory.directories.computeIfAbsent(name, _ -> new FileTree());
      directory.open |= pageUrl.isEmpty();
    }
    directory.files.add(
        new Entry(segments.getLast(), file, pageUrl + "#" + FileView.computeId(file.path())));
  }

  /** Returns the subdirectories by name. A chain of single directories has one joined name. */
  public Map<String, FileTree> listDirectories() {
    Map<String, FileTree> joined = new LinkedHashMap<>();
    for (Map.Entry<String, FileTree> entry : directories.entrySet()) {
      StringBuilder name = new StringBuilder(entry.getKey());
      FileTree directory = entry.getValue();
      while (directory.files.isEmpty() && directory.directories.size() == 1) {
        Map.Entry<String, FileTree> child = directory.directories.firstEntry();
        name.append('/').append(child.getKey());
        directory = child.getValue();
      }
      joined.put(name.toString(), directory);
    }
    return joined;
  }

  public List<Entry> files() {
    return files;
  }

  public boolean isOpen() {
    return open;
  }
}
