package dev.legate.testing.history;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Collects operations and faults, and appends each to a JSON Lines file for diagnosis. */
final class Recorder implements Closeable {
  private static final ObjectMapper JSON = new ObjectMapper();

  private final Instant originTime = Instant.now();
  private final long originNanos = System.nanoTime();
  private final List<Operation<?>> operations = new ArrayList<>();
  private final List<Fault> faults = new ArrayList<>();
  private final List<Delivery> deliveries = new ArrayList<>();
  private final List<Violation> violations = new ArrayList<>();
  private final Writer writer;

  Recorder(Path file) throws IOException {
    writer = Files.newBufferedWriter(file);
  }

  long getElapsedNanos() {
    return System.nanoTime() - originNanos;
  }

  long toElapsedNanos(Instant time) {
    return Duration.between(originTime, time).toNanos();
  }

  synchronized void addOperation(Operation<?> operation) {
    operations.add(operation);
    writeLine(operation);
  }

  synchronized void addFault(Fault fault) {
    faults.add(fault);
    writeLine(fault);
  }

  synchronized void addDelivery(Delivery delivery) {
    deliveries.add(delivery);
    writeLine(delivery);
  }

  /** Records a violation that is evident without analysis of the history. */
  synchronized void addViolation(Violation violation) {
    violations.add(violation);
    writeLine(violation);
  }

  synchronized List<Operation<?>> getOperations() {
    return List.copyOf(operations);
  }

  synchronized List<Fault> getFaults() {
    return List.copyOf(faults);
  }

  synchronized List<Delivery> getDeliveries() {
    return List.copyOf(deliveries);
  }

  synchronized List<Violation> getViolations() {
    return List.copyOf(violations);
  }

  @Override
  public void close() throws IOException {
    writer.close();
  }

  private void writeLine(Object event) {
    // The wall-clock time relates the event to the nodes' logs.
    ObjectNode line = JSON.createObjectNode().put("time", Instant.now().toString());
    line.setAll(JSON.<ObjectNode>valueToTree(event));
    try {
      writer.append(line.toString()).append('\n').flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
