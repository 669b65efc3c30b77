package dev.legate.server.git;

import static dev.legate.server.git.PacketLines.createProtocolError;

import dev.legate.core.RefusedException;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.eclipse.jgit.transport.PacketLineIn;
import org.eclipse.jgit.transport.PacketLineOut;

/**
 * One request of gitprotocol-v2(5). Its other capabilities are dropped, as none affects the
 * response.
 *
 * @param requiresAllRefs whether the client copies the project, and so needs each ref under its
 *     stored name, or a refusal
 */
record FetchCommand(String name, List<String> arguments, boolean requiresAllRefs) {
  /** About 650,000 object IDs, which the checkout of a large partial clone can request at once. */
  static final long MAX_BYTES = 32 << 20;

  /** Short arguments take many times their size on the heap. */
  private static final int MAX_ARGUMENT_COUNT = 700_000;

  private static final String COMMAND_PREFIX = "command=";

  FetchCommand(String name, List<String> arguments) {
    this(name, arguments, /* requiresAllRefs= */ false);
  }

  /** Returns the next command, or nothing if the client has ended the session. */
  static Optional<FetchCommand> read(InputStream input) {
    PacketLineIn packets = new PacketLineIn(input, MAX_BYTES);
    String name = null;
    boolean requiresAllRefs = false;
    try {
      String line = packets.readString();
      for (;
          !PacketLineIn.isEnd(line) && !PacketLineIn.isDelimiter(line);
          line = packets.readString()) {
        PacketLines.checkObjectFormat(line);
        requiresAllRefs |= line.equals("server-option=complete");
        if (line.startsWith(COMMAND_PREFIX)) {
          name = line.substring(COMMAND_PREFIX.length());
        }
      }
      if (PacketLineIn.isEnd(line)) {
        return name == null
            ? Optional.empty()
            : Optional.of(new FetchCommand(name, List.of(), requiresAllRefs));
      }
      if (name == null) {
        throw createProtocolError("the request has arguments but no command");
      }
      return Optional.of(new FetchCommand(name, readArguments(packets), requiresAllRefs));

    } catch (EOFException e) {
      if (name == null) {
        return Optional.empty();
      }
      throw createProtocolError("the request ends within the command " + name);
    } catch (IOException e) {
      throw createReadError(e);
    }
  }

  static RefusedException createReadError(IOException cause) {
    return createProtocolError(
        cause instanceof PacketLineIn.InputOverLimitIOException
            ? "a fetch request is limited to %d MiB".formatted(MAX_BYTES >> 20)
            : "malformed fetch request: " + cause.getMessage());
  }

  /** Returns what follows {@code key} and a space, for each argument that starts so. */
  List<String> listValues(String key) {
    String prefix = key + " ";
    return arguments.stream()
        .filter(argument -> argument.startsWith(prefix))
        .map(argument -> argument.substring(prefix.length()))
        .toList();
  }

  byte[] encode() throws IOException {
    ByteArrayOutputStream buffer = new ByteArrayOutputStream();
    PacketLineOut packets = PacketLines.newWriter(buffer);
    packets.writeString(COMMAND_PREFIX + name);
    packets.writeDelim();
    for (String argument : arguments) {
      packets.writeString(argument);
    }
    packets.end();
    return buffer.toByteArray();
  }

  /** Reads the lines up to the next flush packet. */
  static List<String> readArguments(PacketLineIn packets) throws IOException {
    List<String> arguments = new ArrayList<>();
    for (String line = packets.readString();
        !PacketLineIn.isEnd(line);
        line = packets.readString()) {
      if (line.isEmpty()) {
        throw createProtocolError("the request has an empty argument");
      }
      if (arguments.size() == MAX_ARGUMENT_COUNT) {
        throw createProtocolError(
            "a fetch request is limited to %d arguments".formatted(MAX_ARGUMENT_COUNT));
      }
      arguments.add(line);
    }
    return arguments;
  }
}
