package dev.legate.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.legate.core.TestSite;
import dev.legate.core.TwoSiteFixture;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.InlineObject;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.ObjectPayload;
import dev.legate.core.proto.ProjectRecord;
import dev.legate.core.proto.StoredFile;
import org.junit.jupiter.api.Test;

class PayloadReleaseTest extends TwoSiteFixture {
  private static final ByteString TIP = ByteString.fromHex(TestSite.formatId(2));
  private static final ObjectPayload CONTENT =
      ObjectPayload.newBuilder().addObjects(InlineObject.newBuilder().setId(TIP)).build();
  private static final ObjectPayload REFERENCE =
      ObjectPayload.newBuilder().addRequiredIds(TIP).build();

  @Test
  void storesPayloadOnlyWhileAPeerLacksItsRecord() {
    pushAndDeliver();
    assertThat(getPayload(bangalore)).isEqualTo(CONTENT);
    assertThat(getPayload(frankfurt)).isEqualTo(REFERENCE);

    bangalore.accept(frankfurt.buildAcknowledgement());

    assertThat(getPayload(bangalore)).isEqualTo(REFERENCE);
  }

  @Test
  void primaryKeepsPayloadUntilTheLastReplicaAcknowledgesIt() {
    TestSite austin = new TestSite("austin");
    frankfurt.accept(
        Command.newBuilder()
            .setJoinSites(
                JoinSites.newBuilder()
                    .addSites("frankfurt")
                    .addSites("bangalore")
                    .addSites("austin")));
    pushAndDeliver();

    frankfurt.deliverTo(bangalore);
    assertThat(getPayload(frankfurt)).isEqualTo(CONTENT);

    frankfurt.deliverTo(austin);
    assertThat(getPayload(frankfurt)).isEqualTo(REFERENCE);
  }

  @Test
  void referenceNamesEveryKindOfObjectOfARecord() {
    ProjectRecord.Builder early = ProjectRecord.newBuilder();
    early.addChangesBuilder().getRefBuilder().setNewId(TestSite.formatId(2));
    ProjectRecord.Builder record = ProjectRecord.newBuilder();
    record.addChangesBuilder().setEarlyRecord(early.build().toByteString());
    record.addChangesBuilder().getRefBuilder().setOldId(TestSite.formatId(3));
    record.addChangesBuilder().getReviewBuilder().setMergePreviewId(TestSite.formatId(4));
    record.addChangesBuilder().getLfsObjectBuilder().setSha256("a".repeat(64)).setSize(5);

    ObjectPayload payload = Records.referToObjects(record.build());

    assertThat(payload.getRequiredIdsList())
        .containsExactlyInAnyOrder(TIP, ByteString.fromHex(TestSite.formatId(4)));
    assertThat(payload.getFilesList())
        .containsExactly(
            StoredFile.newBuilder()
                .setKind(StoredFile.Kind.LFS)
                .setSha256("a".repeat(64))
                .setSize(5)
                .build());
  }

  @Test
  void referenceNamesTheCommitOfAnUploadWithoutABranch() {
    Command.Builder upload = bangalore.buildUpload();
    bangalore.accept(upload.setObjects(CONTENT));
    bangalore.deliverTo(frankfurt);

    assertThat(getPayload(bangalore).getRequiredIdsList())
        .containsExactly(ByteString.fromHex(upload.getPush().getUpdates(0).getNewId()));
  }

  private void pushAndDeliver() {
    bangalore.accept(bangalore.buildPush("bangalore/topic", 2).setObjects(CONTENT));
    frankfurt.accept(bangalore.buildDeliveries(frankfurt).getFirst().setObjects(CONTENT));
  }

  private static ObjectPayload getPayload(TestSite site) {
    LogView log = site.view().log();
    long position = log.findIndexEntry("bangalore", 1).orElseThrow().getPosition();
    return log.getPayload(log.find(position).orElseThrow());
  }
}
