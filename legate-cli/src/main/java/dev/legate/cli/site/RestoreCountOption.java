package dev.legate.cli.site;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** What a recovering site needs from its operator if it has no peer to ask. */
final class RestoreCountOption {
  @Option(
      names = "--restores-since-backup",
      paramLabel = "COUNT",
      description =
          "For a recovering site that is left without peers: its earlier restores and recoveries since the backup was taken. Too high a count is safe; too low a count repeats review numbers and IDs.")
  private @Nullable Integer count;

  ObjectNode toBody() {
    return JsonNodeFactory.instance.objectNode().put("restoresSinceBackup", count);
  }
}
