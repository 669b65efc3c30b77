package dev.legate.cli.local;

import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "node", description = "Kill, start, pause, resume or wipe one node.")
final class LocalNodeCommand extends LocalSubcommand {
  @Command(name = "kill", description = "Send SIGKILL.")
  void killNode(@Parameters(paramLabel = "NAME") String name) {
    getProcess(name).kill();
    printAction("Killed", name);
  }

  @Command(name = "start", description = "Start the process, without waiting for a quorum.")
  void startNode(@Parameters(paramLabel = "NAME") String name) {
    getParent().openCluster().startNode(name);
    printAction("Started", name);
  }

  @Command(name = "pause", description = "Send SIGSTOP.")
  void pauseNode(@Parameters(paramLabel = "NAME") String name) {
    getProcess(name).pause();
    printAction("Paused", name);
  }

  @Command(name = "resume", description = "Send SIGCONT.")
  void resumeNode(@Parameters(paramLabel = "NAME") String name) {
    getProcess(name).resume();
    printAction("Resumed", name);
  }

  @Command(name = "wipe", description = "Kill the node and delete its data. It stays stopped.")
  void wipeNode(@Parameters(paramLabel = "NAME") String name) {
    getParent().openCluster().wipeNode(name);
    printAction("Wiped", name);
  }

  private ManagedProcess getProcess(String name) {
    return getParent().openCluster().getNodeProcess(name);
  }

  private void printAction(String action, String name) {
    getParent().getOut().printf("%s %s.%n", action, name);
  }
}
