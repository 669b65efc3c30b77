package dev.legate.federation.stream;

import com.google.protobuf.ByteString;
import dev.legate.core.Messages;
import dev.legate.core.proto.ApplyEarly;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.RecordHeader;
import dev.legate.core.proto.StoredFile;
import dev.legate.core.proto.VersionVector;
import dev.legate.core.stream.ArrivalStamp;
import dev.legate.core.stream.LoggedRecord;
import dev.legate.core.stream.VersionVectors;
import dev.legate.federation.proto.DeliveredRecord;
import dev.legate.federation.proto.Delivery;
import dev.legate.federation.proto.DeliveryResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** What one request of a peer asks a {@link Receiver} to commit, and how far that has come. */
final class Arrival {
  /** A command without its project and time. {@code header} is that of a record in its stream. */
  record Step(Command command, Optional<RecordHeader> header) {
    boolean isCoveredBy(VersionVector vector) {
      return header.filter(present -> VersionVectors.covers(vector, present)).isPresent();
    }

    VersionVector addTo(VersionVector vector) {
      return header
          .map(present -> VersionVectors.advance(vector, present.getOrigin(), present.getHead()))
          .orElse(vector);
    }
  }

  final CompletableFuture<DeliveryResult> result = new CompletableFuture<>();

  /** The steps that have yet to commit. */
  final Deque<Step> steps;

  final String sender;
  final long catalogVersion;

  /** The highest that this node knew of when the request arrived. */
  int senderIncarnation;

  /** What this node must have applied before it plans the next step. */
  VersionVector after;

  boolean fallingBehind;
  boolean urgent;
  long deadlineMillis;
  int committedCount;

  /** From a linearizable read that ended after the last commit of a step. */
  Optional<DeliveryResult> confirmedPosition = Optional.empty();

  private Arrival(String sender, List<Step> steps, VersionVector after, long catalogVersion) {
    this.sender = sender;
    this.steps = new ArrayDeque<>(steps);
    this.after = after;
    this.catalogVersion = catalogVersion;
  }

  static Arrival ofCommand(String sender, Command command) {
    return new Arrival(
        sender,
        List.of(new Step(command.toBuilder().clearCatalogVersion().build(), Optional.empty())),
        VersionVector.getDefaultInstance(),
        command.getCatalogVersion());
  }

  static Arrival ofDelivery(String sender, Delivery delivery) {
    List<Step> steps = new ArrayList<>();
    long catalogVersion = 0;
    ApplyEarly.Builder assumed =
        ApplyEarly.newBuilder()
            .setAfter(delivery.getAfter())
            .addAllEncodedPrerequisites(delivery.getEncodedPrerequisitesList());
    for (DeliveredRecord delivered : delivery.getRecordsList()) {
      RecordHeader header = readHeader(delivered);
      catalogVersion = Math.max(catalogVersion, header.getCatalogVersion());
      Command.Builder command = Command.newBuilder();
      if (delivered.getObjects().getSerializedSize() > 0) {
        command.setObjects(delivered.getObjects());
      }
      if (delivery.getEarly()) {
        command.setApplyEarly(assumed.clone().addEncodedRecords(delivered.getEncodedRecord()));
        command.getForwardingBuilder().setSite(sender);
        assumed.addEncodedPrerequisites(delivered.getEncodedRecord());
      } else if (delivered.hasStoredRecord()) {
        command.getApplyRecordBuilder().setSender(sender).setStoredRecord(header);
      } else {
        command
            .getApplyRecordBuilder()
            .setSender(sender)
            .setEncodedRecord(delivered.getEncodedRecord());
      }
      steps.add(new Step(command.build(), Optional.of(header).filter(_ -> !delivery.getEarly())));
    }
    Arrival arrival = new Arrival(sender, steps, delivery.getAfter(), catalogVersion);
    arrival.fallingBehind = delivery.getFallingBehind();
    arrival.urgent = delivery.getUrgent();
    return arrival;
  }

  List<StoredFile> listFiles() {
    return steps.stream()
        .flatMap(step -> step.command().getObjects().getFilesList().stream())
        .distinct()
        .toList();
  }

  void answer(DeliveryResult.Builder position) {
    result.complete(position.setCommittedCount(committedCount).build());
  }

  private static RecordHeader readHeader(DeliveredRecord delivered) {
    if (delivered.hasStoredRecord()) {
      return delivered.getStoredRecord();
    }
    ByteString encoded = delivered.getEncodedRecord();
    ProjectRecord record = Messages.parse(ProjectRecord.parser(), encoded);
    return new LoggedRecord(0, record, encoded, 0, /* withoutFiles= */ false, ArrivalStamp.NONE)
        .computeHeader();
  }
}
