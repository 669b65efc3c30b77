package dev.legate.server.web.diff;

import dev.legate.server.web.page.Slice;

/** One page of a diff's files, and the tree of all of them. */
public record DiffView(DiffSource source, boolean split, Slice<FileView> files, FileTree tree) {}
