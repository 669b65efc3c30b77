package dev.legate.core;

import dev.legate.core.kv.Key;
import dev.legate.core.proto.Change;
import dev.legate.core.proto.LfsObject;
import dev.legate.core.proto.StoredFile;

/** Registers a project's LFS objects, which include the content of its release assets. */
public final class LfsObjects {
  private LfsObjects() {}

  /** Returns whether a change with {@code object} would alter the project. */
  public static boolean isNew(ProjectView view, LfsObject object) {
    return view.findLfsObject(object.getSha256())
        .filter(stored -> object.getAssetOnly() || !stored.getAssetOnly())
        .isEmpty();
  }

  static void addObjects(CommandContext context) {
    for (StoredFile file : context.command().getObjects().getFilesList()) {
      LfsObject object =
          LfsObject.newBuilder()
              .setSha256(file.getSha256())
              .setSize(file.getSize())
              .setAssetOnly(context.command().getAddsAssetContent())
              .build();
      if (file.getKind() == StoredFile.Kind.LFS
          && (context.command().getResendLfsObjects() || isNew(context.view(), object))) {
        context.emit(Change.newBuilder().setLfsObject(object));
      }
    }
  }

  /** An upload through LFS prevails, in whichever order a site applies the records. */
  static void apply(ChangeContext context, LfsObject object) {
    LfsObject stored =
        object.getAssetOnly()
            ? context.view().findLfsObject(object.getSha256()).orElse(object)
            : object;
    context.tables().put(ProjectView.LFS_OBJECTS, Key.of(object.getSha256()), stored);
  }
}
