package dev.legate.testing.architecture;

import static com.tngtech.archunit.core.domain.JavaCall.Predicates.target;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import com.tngtech.archunit.library.dependencies.SlicesRuleDefinition;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArchitectureTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .importPackages("dev.legate");
  private static final List<String> LAYERS =
      List.of("core", "storage", "cluster", "federation", "server", "cli", "testing");

  /** What the simulator runs: the state machine and the replicator. */
  private static final DescribedPredicate<JavaClass> DETERMINISTIC =
      JavaClass.Predicates.resideInAPackage("dev.legate.core..")
          .or(
              nameMatching(
                  ".*\\.federation\\.\\w+\\.(Replicator|ProjectStream|StreamContext|StreamProgress|Transfer|Batch|AdaptiveWindow)(\\$.*)?"));

  @Test
  void eachLayerDependsOnlyOnEarlierLayers() {
    for (int index = 0; index < LAYERS.size() - 1; index++) {
      noClasses()
          .that()
          .resideInAnyPackage(toPackages(List.of(LAYERS.get(index))))
          .should()
          .dependOnClassesThat()
          .resideInAnyPackage(toPackages(LAYERS.subList(index + 1, LAYERS.size())))
          .check(CLASSES);
    }
  }

  @Test
  void deterministicCodeHasNoIoOrThreads() {
    noClasses()
        .that(DETERMINISTIC)
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(
            "java.nio.file..",
            "java.nio.channels..",
            "java.net.http..",
            "java.util.concurrent",
            "java.util.concurrent.locks",
            "org.slf4j..")
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching(
            "java\\.(io\\.(RandomAccess)?File|net\\.\\w*(Socket|Inet)|lang\\.(Thread|Process)).*")
        .check(CLASSES);
  }

  @Test
  void coreFilesFormNoCycle() {
    SliceAssignment files =
        new SliceAssignment() {
          @Override
          public SliceIdentifier getIdentifierOf(JavaClass type) {
            return type.getName().matches("dev[.]legate[.]core[.](?!proto[.]).*")
                ? SliceIdentifier.of(type.getName().replaceFirst("[$].*", ""))
                : SliceIdentifier.ignore();
          }

          @Override
          public String getDescription() {
            return "the files of legate-core";
          }
        };

    SlicesRuleDefinition.slices().assignedFrom(files).should().beFreeOfCycles().check(CLASSES);
  }

  @Test
  void deterministicCodeReadsNoClockAndNoRandomness() {
    noClasses()
        .that(DETERMINISTIC)
        .should()
        .callMethodWhere(
            target(nameMatching("currentTimeMillis|nanoTime|now|random|randomUUID|getenv")))
        .orShould()
        .dependOnClassesThat()
        .haveNameMatching("java\\.(time\\.(Clock|InstantSource)|.*Random.*)")
        .check(CLASSES);
  }

  @ParameterizedTest
  @CsvSource({
    "org.rocksdb.., dev.legate.storage..",
    "io.javalin.., dev.legate.server..",
  })
  void libraryIsConfinedToOneModule(String libraryPackage, String modulePackage) {
    noClasses()
        .that()
        .resideOutsideOfPackage(modulePackage)
        .should()
        .dependOnClassesThat()
        .resideInAPackage(libraryPackage)
        .check(CLASSES);
  }

  @Test
  void historyCheckerUsesNoServerCode() {
    noClasses()
        .that()
        .resideInAnyPackage("dev.legate.testing.history..", "dev.legate.testing.client..")
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(toPackages(LAYERS.subList(0, LAYERS.indexOf("cli"))))
        .check(CLASSES);
  }

  private static String[] toPackages(List<String> layers) {
    return layers.stream().map(layer -> "dev.legate." + layer + "..").toArray(String[]::new);
  }
}
