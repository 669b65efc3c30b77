package dev.legate.server.git;

import static dev.legate.server.git.PacketLines.createProtocolError;

import com.google.common.base.Splitter;
import com.google.common.base.Utf8;
import com.google.common.io.CountingInputStream;
import dev.legate.core.ref.RefNames;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.transport.PacketLineIn;
import org.jspecify.annotations.Nullable;

/**
 * The part of a push that precedes its pack, as gitprotocol-pack(5) defines it.
 *
 * @param hasLeadingSpace whether a space precedes the first capability, as in every push of Git
 */
record PushRequest(
    List<RefCommand> commands,
    Set<String> capabilities,
    boolean hasLeadingSpace,
    List<String> options) {
  /** About 100,000 refs. */
  static final long MAX_BYTES = 16 << 20;

  /** One requested update. The zero ID stands for a missing ref. */
  record RefCommand(String name, ObjectId oldId, ObjectId newId) {
    boolean isCreation() {
      return oldId.equals(ObjectId.zeroId());
    }

    boolean isDeletion() {
      return newId.equals(ObjectId.zeroId());
    }
  }

  /** Reads up to the first byte of the pack. A malformed request is refused. */
  static PushRequest read(InputStream input) {
    try {
      return new Parser(input).parse();
    } catch (PacketLineIn.InputOverLimitIOException e) {
      throw createProtocolError(
          "the ref names and options of a push are limited to %d MiB; push fewer refs at a time"
              .formatted(MAX_BYTES >> 20));
    } catch (EOFException e) {
      throw createProtocolError("the push ends within its list of refs");
    } catch (IOException e) {
      throw createProtocolError("malformed push: " + e.getMessage());
    }
  }

  boolean mayUploadReview() {
    return !options.isEmpty()
        || commands.stream().map(RefCommand::name).anyMatch(RefNames::isUpload);
  }

  Set<String> listCreatedNames() {
    return commands.stream()
        .filter(RefCommand::isCreation)
        .map(RefCommand::name)
        .collect(Collectors.toSet());
  }

  boolean isAtomic() {
    return capabilities.contains("atomic");
  }

  /** Returns the new IDs. A pack follows if and only if there are any. */
  List<ObjectId> listTips() {
    return commands.stream()
        .filter(command -> !command.isDeletion())
        .map(RefCommand::newId)
        .toList();
  }

  private static final class Parser {
    private final CountingInputStream input;
    private final PacketLineIn packets;

    Parser(InputStream input) {
      this.input = new CountingInputStream(input);
      packets = new PacketLineIn(this.input, MAX_BYTES);
    }

    PushRequest parse() throws IOException {
      List<RefCommand> commands = new ArrayList<>();
      Set<String> capabilities = Set.of();
      boolean hasLeadingSpace = false;
      for (String line = readLine(); line != null; line = readLine()) {
        // The connectivity check refuses history that the project lacks, so it needs no boundary.
        if (line.startsWith("shallow ")) {
          continue;
        }
        int nulIndex = line.indexOf('\0');
        if (nulIndex >= 0 && commands.isEmpty()) {
          capabilities =
              Set.copyOf(
                  Splitter.on(' ').omitEmptyStrings().splitToList(line.substring(nulIndex + 1)));
          capabilities.forEach(PacketLines::checkObjectFormat);
          hasLeadingSpace = line.startsWith(" ", nulIndex + 1);
          commands.add(parseCommand(line.substring(0, nulIndex)));
        } else {
          commands.add(parseCommand(line));
        }
      }
      List<String> options = new ArrayList<>();
      if (capabilities.contains("push-options")) {
        for (String line = readLine(); line != null; line = readLine()) {
          options.add(line);
        }
      }
      return new PushRequest(commands, capabilities, hasLeadingSpace, options);
    }

    /** Returns null at a flush packet. */
    private @Nullable String readLine() throws IOException {
      long contentOffset = input.getCount() + 4;
      if (contentOffset > MAX_BYTES) {
        throw new PacketLineIn.InputOverLimitIOException();
      }
      String line = packets.readString();
      // JGit falls back to Latin-1, which would store a ref under a name other than the pushed one.
      if (Utf8.encodedLength(line) > input.getCount() - contentOffset) {
        throw createProtocolError("ref names and push options must be UTF-8: " + line);
      }
      return PacketLineIn.isEnd(line) ? null : line;
    }

    private static RefCommand parseCommand(String line) {
      List<String> fields = Splitter.on(' ').limit(3).splitToList(line);
      if (fields.size() != 3
          || !RefFormat.isObjectId(fields.get(0))
          || !RefFormat.isObjectId(fields.get(1))) {
        throw createProtocolError("malformed push: expected OLD-ID NEW-ID NAME, found " + line);
      }
      return new RefCommand(
          fields.get(2), ObjectId.fromString(fields.get(0)), ObjectId.fromString(fields.get(1)));
    }
  }
}
