package dev.legate.core.release;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.MessageOrBuilder;
import dev.legate.core.proto.WriteStamp;
import dev.legate.core.review.StampOrder;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Merges edits of a message that any site may change. The latest edit of each field wins, so
 * concurrent edits of different fields are all kept.
 */
public final class FieldStamps {
  private FieldStamps() {}

  /** Returns an empty stamp for each field that {@code edited} changes, by field name. */
  public static Map<String, WriteStamp> markEdits(Message original, MessageOrBuilder edited) {
    Map<String, WriteStamp> stamps = new TreeMap<>();
    for (FieldDescriptor field : original.getDescriptorForType().getFields()) {
      if (!field.isMapField() && !original.getField(field).equals(edited.getField(field))) {
        stamps.put(field.getName(), WriteStamp.getDefaultInstance());
      }
    }
    return stamps;
  }

  /**
   * Sets and marks a field of {@code edit}, unless {@code value} is null. A value that equals this
   * site's copy is an edit too, because another site may have changed the field.
   */
  public static void editField(Message.Builder edit, String name, @Nullable Object value) {
    if (value != null) {
      Descriptor type = edit.getDescriptorForType();
      FieldDescriptor stampsField = type.findFieldByName("field_stamps");
      Message.Builder stamp = edit.newBuilderForField(stampsField);
      stamp.setField(stamp.getDescriptorForType().findFieldByName("key"), name);
      edit.setField(type.findFieldByName(name), value).addRepeatedField(stampsField, stamp.build());
    }
  }

  /**
   * Copies each of the {@code editedNames} from {@code edit} to {@code stored}, unless that has a
   * later edit, and keeps the later of their {@code updated} stamps. Returns the new field stamps
   * of {@code stored}, in an order that all sites share.
   */
  static Map<String, WriteStamp> mergeEdit(
      Message.Builder stored,
      Map<String, WriteStamp> storedStamps,
      Message edit,
      Iterable<String> editedNames) {
    FieldDescriptor updated = edit.getDescriptorForType().findFieldByName("updated");
    WriteStamp editStamp = (WriteStamp) edit.getField(updated);
    stored.setField(
        updated,
        Collections.max(
            List.of((WriteStamp) stored.getField(updated), editStamp), StampOrder.ASCENDING));
    Map<String, WriteStamp> stamps = new TreeMap<>(storedStamps);
    for (String name : editedNames) {
      if (StampOrder.ASCENDING.compare(stamps.getOrDefault(name, editStamp), editStamp) <= 0) {
        FieldDescriptor field = edit.getDescriptorForType().findFieldByName(name);
        stored.setField(field, edit.getField(field));
        stamps.put(name, editStamp);
      }
    }
    return stamps;
  }
}
