package dev.legate.storage.ingest;

import static org.eclipse.jgit.lib.Constants.OBJECT_ID_LENGTH;

import com.google.common.hash.Hashing;
import java.util.Arrays;
import org.eclipse.jgit.lib.AnyObjectId;
import org.eclipse.jgit.lib.Constants;
import org.eclipse.jgit.lib.FileMode;
import org.eclipse.jgit.lib.MutableObjectId;

/** Reads the entries of a well-formed tree without copying their names. */
public final class TreeCursor {
  private final byte[] content;
  private final MutableObjectId id = new MutableObjectId();
  private int start;
  private int nameStart;
  private int nameEnd;
  private int end;
  private int mode;

  public TreeCursor(byte[] content) {
    this.content = content;
  }

  /** Moves to the next entry, or returns false after the last. */
  public boolean advance() {
    if (end >= content.length) {
      return false;
    }
    start = end;
    mode = 0;
    int position = start;
    while (content[position] != ' ') {
      mode = (mode << 3) + (content[position++] - '0');
    }
    nameStart = position + 1;
    while (content[position] != 0) {
      position++;
    }
    nameEnd = position;
    end = nameEnd + 1 + OBJECT_ID_LENGTH;
    return true;
  }

  /** The next call overwrites the result. */
  public AnyObjectId getId() {
    id.fromRaw(content, nameEnd + 1);
    return id;
  }

  public int getType() {
    return (mode & FileMode.TYPE_MASK) == FileMode.TYPE_TREE
        ? Constants.OBJ_TREE
        : Constants.OBJ_BLOB;
  }

  public boolean isSubmodule() {
    return (mode & FileMode.TYPE_MASK) == FileMode.TYPE_GITLINK;
  }

  /** Compares the mode, the name and the ID. */
  public boolean hasSameEntry(TreeCursor other) {
    return Arrays.equals(content, start, end, other.content, other.start, other.end);
  }

  public int compareName(TreeCursor other) {
    return Arrays.compareUnsigned(
        content, nameStart, nameEnd, other.content, other.nameStart, other.nameEnd);
  }

  public int hashName(int seed) {
    return Hashing.murmur3_32_fixed(seed)
        .hashBytes(content, nameStart, nameEnd - nameStart)
        .asInt();
  }

  int getMode() {
    return mode;
  }
}
