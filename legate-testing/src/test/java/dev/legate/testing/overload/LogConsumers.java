package dev.legate.testing.overload;

import com.tngtech.archunit.core.domain.Dependency;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import dev.legate.cluster.RecordListener;
import dev.legate.core.review.ReviewFeed;
import dev.legate.core.stream.LoggedRecord;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Finds the code that reads the records of a project's log. */
final class LogConsumers {
  private LogConsumers() {}

  /** Returns the packages, without their common prefix, that use the log or listen for records. */
  static Set<String> listPackages() {
    return new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("dev.legate.server", "dev.legate.federation")
            .stream()
            .filter(type ->
                type.getDirectDependenciesFromSelf().stream()
                    .map(Dependency::getTargetClass)
                    .anyMatch(target ->
                        Stream.of(RecordListener.class, LoggedRecord.class, ReviewFeed.class)
                            .anyMatch(target::isEquivalentTo)))
            .map(type -> type.getPackageName().replace("dev.legate.", ""))
            .collect(Collectors.toSet());
  }
}
