package dev.legate.core.stream;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.legate.core.TestSite;
import dev.legate.core.proto.Command;
import dev.legate.core.proto.JoinSites;
import dev.legate.core.proto.Push;
import dev.legate.core.proto.RecordPart;
import dev.legate.core.proto.ReviewEdit;
import dev.legate.core.ref.RefNames;
import dev.legate.core.review.ReviewLimits;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class RecordPartsTest {
  private static final class Sites {
    final TestSite frankfurt = new TestSite("frankfurt");
    final TestSite bangalore = new TestSite("bangalore");

    Sites() {
      TestSite.createProject(frankfurt, bangalore);
    }
  }

  /** One small command closes reviews whose every field is at its limit. */
  @Property(tries = 8)
  void deliversDeletionOfReviewedBranches(
      @ForAll @IntRange(min = 1, max = 40) int reviewCount,
      @ForAll @IntRange(max = ReviewLimits.MAX_BODY_LENGTH) int descriptionLength) {
    Sites sites = new Sites();
    ReviewEdit.Builder edit =
        ReviewEdit.newBuilder()
            .setTitle("字".repeat(ReviewLimits.MAX_TITLE_LENGTH))
            .setTopic("字".repeat(ReviewLimits.MAX_NAME_LENGTH))
            .setDescription("字".repeat(descriptionLength));
    IntStream.range(0, ReviewLimits.MAX_LABEL_COUNT)
        .forEach(index ->
            edit.addAddedLabels(Strings.padEnd("" + index, ReviewLimits.MAX_NAME_LENGTH, 'x')));
    IntStream.range(0, ReviewLimits.MAX_REVIEWER_COUNT)
        .forEach(
            index -> edit.addAddedReviewersBuilder().setId(100L + index).setLogin("user" + index));
    for (int index = 0; index < reviewCount; index++) {
      Command.Builder push = sites.bangalore.buildPush(formatBranch(index, 40), 2);
      push.getPushBuilder()
          .getUpdatesBuilder(0)
          .getReviewUploadBuilder()
          .setCreate(true)
          .setTargetBranch("main")
          .setEdit(edit);
      sites.bangalore.accept(push);
    }
    sites.bangalore.accept(buildAtomicPush(sites.bangalore, reviewCount, 40, /* commit= */ 0));

    assertDeliverable(sites.bangalore, sites.frankfurt);
  }

  @Property(tries = 4)
  void deliversLargestAtomicPush(
      @ForAll @IntRange(min = 200, max = RefNames.MAX_LENGTH) int nameLength) {
    Sites sites = new Sites();
    int updateBytes =
        buildAtomicPush(sites.bangalore, 1, nameLength, 2).getPush().getSerializedSize();
    sites.bangalore.accept(
        buildAtomicPush(
            sites.bangalore, RecordParts.MAX_COMMAND_BYTES / updateBytes, nameLength, 2));

    assertThat(getLastRecord(sites.bangalore).encoded().size())
        .isGreaterThan(RecordParts.MAX_COMMAND_BYTES);
    assertDeliverable(sites.bangalore, sites.frankfurt);
  }

  @Example
  void deliversRetirementOfSiteWithManyLeaseRows() {
    Sites sites = new Sites();
    sites.frankfurt.accept(
        Command.newBuilder()
            .setJoinSites(
                JoinSites.newBuilder().addAllSites(List.of("frankfurt", "bangalore", "austin"))));
    Lists.partition(
            buildAtomicPush(sites.bangalore, 80_000, 40, 2).getPush().getUpdatesList(), 10_000)
        .forEach(updates ->
            sites.bangalore.accept(
                Command.newBuilder().setPush(Push.newBuilder().addAllUpdates(updates))));
    sites.bangalore.deliverTo(sites.frankfurt);
    sites.frankfurt.accept(Command.newBuilder().setRetireSite("bangalore"));

    assertThat(getLastRecord(sites.frankfurt).record().getChangesList()).hasSize(1);
    assertThat(sites.frankfurt.getOwner(formatBranch(7, 40))).isEqualTo("frankfurt");
    assertDeliverable(sites.frankfurt, new TestSite("austin"));
  }

  @Property(tries = 20)
  void refusesPayloadOrDeliversIt(
      @ForAll @IntRange(min = 3 << 20, max = RecordParts.MAX_COMMAND_BYTES) int payloadBytes,
      @ForAll @IntRange(min = 1, max = 150) int branchCount) {
    Sites sites = new Sites();
    Command.Builder push = buildAtomicPush(sites.bangalore, branchCount, RefNames.MAX_LENGTH, 2);
    push.getObjectsBuilder()
        .addObjectsBuilder()
        .setDeflated(ByteString.copyFrom(new byte[payloadBytes]));

    assertThat(sites.bangalore.apply(push).hasRefusal())
        .isEqualTo(push.getObjects().getSerializedSize() > RecordParts.MAX_PAYLOAD_BYTES);
    assertDeliverable(sites.bangalore, sites.frankfurt);
  }

  /** Each number selects a part or the final command, so they are lost, repeated and reordered. */
  @Property(tries = 200)
  void appliesRecordOnceAndOnlyWhole(@ForAll List<@IntRange(max = 3) Integer> schedule) {
    Sites sites = new Sites();
    sites.bangalore.accept(sites.bangalore.buildPush("bangalore/a", 2));
    LoggedRecord logged = getLastRecord(sites.bangalore);
    List<Command.Builder> commands =
        buildCommands(sites.bangalore, logged, Math.ceilDiv(logged.encoded().size(), 3));
    Set<Integer> arrivedIndexes = new HashSet<>();
    boolean complete = false;

    for (int index : schedule) {
      arrivedIndexes.add(index);
      complete |= index == 3 && arrivedIndexes.size() == 4;
      assertThat(sites.frankfurt.apply(commands.get(index)).hasRefusal())
          .isEqualTo(index == 3 && !complete);
      assertThat(sites.frankfurt.view().refs().getState("refs/heads/bangalore/a").getVersion())
          .isEqualTo(complete ? 1 : 0);
    }

    RecordPart first = commands.getFirst().getStoreRecordPart();
    assertThat(RecordParts.findNextMissingIndex(sites.frankfurt.view(), first) > 1)
        .isEqualTo(!complete && arrivedIndexes.contains(1));
  }

  private static void assertDeliverable(TestSite sender, TestSite receiver) {
    List<Command.Builder> commands = new ArrayList<>();
    sender
        .view()
        .log()
        .scanMissing(
            receiver.view().log().getApplied(),
            logged -> commands.addAll(buildCommands(sender, logged, RecordParts.PART_BYTES)));
    for (Command.Builder command : commands) {
      receiver.accept(command);
      assertThat(command.build().getSerializedSize())
          .isLessThanOrEqualTo(RecordParts.MAX_COMMAND_BYTES);
    }
    assertThat(receiver.view().state()).isEqualTo(sender.view().state());
  }

  private static List<Command.Builder> buildCommands(
      TestSite sender, LoggedRecord logged, int partBytes) {
    List<Command.Builder> commands = new ArrayList<>();
    RecordParts.split(logged, partBytes)
        .forEach(part -> commands.add(Command.newBuilder().setStoreRecordPart(part)));
    commands.add(
        Command.newBuilder()
            .setApplyRecord(RecordParts.describeDelivery(logged, partBytes).setSender(sender.name))
            .setObjects(sender.view().log().getPayload(logged)));
    return commands;
  }

  private static Command.Builder buildAtomicPush(
      TestSite site, int branchCount, int nameLength, int commit) {
    Command.Builder push = Command.newBuilder();
    for (int index = 0; index < branchCount; index++) {
      push.getPushBuilder()
          .addUpdates(
              site.buildPush(formatBranch(index, nameLength), commit).getPush().getUpdates(0));
    }
    return push;
  }

  private static String formatBranch(int index, int refNameLength) {
    return Strings.padEnd(
        "bangalore/" + index, refNameLength - RefNames.BRANCH_PREFIX.length(), 'x');
  }

  private static LoggedRecord getLastRecord(TestSite site) {
    return site.view().log().find(site.view().log().state().getPosition()).orElseThrow();
  }
}
