package dev.legate.testing.architecture;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toSet;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaField;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.legate.core.kv.Table;
import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Two tables with one ID would overwrite each other's rows. */
class TableIdTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.legate");

  @Test
  void eachTableHasItsOwnId() {
    Map<Integer, List<JavaField>> fieldsById =
        CLASSES.stream()
            .flatMap(type -> type.getFields().stream())
            .filter(field -> field.getRawType().isEquivalentTo(Table.class))
            .filter(field -> field.getModifiers().contains(JavaModifier.STATIC))
            .collect(groupingBy(field -> readTable(field).id()));

    assertThat(fieldsById)
        .isNotEmpty()
        .allSatisfy((id, fields) -> {
          assertThat(id).isBetween(0x01, 0xfe);
          assertThat(fields.stream().map(TableIdTest::readTable).collect(toSet()))
              .as("tables with ID 0x%02x: %s", id, fields)
              .hasSize(1);
        });
  }

  /** A table that a method creates would escape the check of IDs. */
  @Test
  void onlyStaticInitializersCreateTables() {
    JavaClass table = CLASSES.get(Table.class);
    Set<String> callers =
        table.getMethodCallsToSelf().stream()
            .filter(call -> call.getName().startsWith("of") && !call.getOriginOwner().equals(table))
            .map(call -> call.getOrigin().getFullName())
            .collect(toSet());

    assertThat(callers).isNotEmpty().allMatch(caller -> caller.endsWith("<clinit>()"));
  }

  private static Table<?> readTable(JavaField tableField) {
    Field field = tableField.reflect();
    field.setAccessible(true);
    try {
      return (Table<?>) field.get(null);
    } catch (IllegalAccessException e) {
      throw new LinkageError("Cannot read " + field, e);
    }
  }
}
