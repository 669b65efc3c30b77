package dev.legate.storage.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.legate.core.OutcomeUnknownException;
import dev.legate.core.RefusedException;
import dev.legate.storage.io.BlockInputStream;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(120)
class AdmissionTest {
  private static final long MEBIBYTE = 1 << 20;
  private static final long BUDGET_BYTES = 256 * MEBIBYTE;
  private static final long TRANSPORT_BYTES = 64 << 10;
  private static final Duration UNLIMITED = Duration.ofDays(1);

  private final MeterRegistry meters = new SimpleMeterRegistry();
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
  private Admission admission;

  @AfterEach
  void stopTasks() {
    executor.shutdownNow();
  }

  @Test
  void refusesOnlyTheUserWithTooManyRequests() {
    createAdmission(/* maxRequestCount= */ 2, Duration.ZERO);
    try (var _ = startRequest("ci", 0)) {
      try (var _ = startRequest("ci", 0)) {
        assertThatThrownBy(() -> startRequest("ci", 0)).hasMessageContaining("ci has 2 requests");
        startRequest("asha", 0).close();
      }
      startRequest("ci", 0).close();
    }
  }

  @Test
  void closeActionCanRemoveItsTaskFromASet() {
    createAdmission(1000, Duration.ZERO);
    Set<Task> runningTasks = new HashSet<>();

    try (Task task = startRequest("asha", 0)) {
      runningTasks.add(task);
      task.runOnClose(() -> runningTasks.remove(task));
    }

    assertThat(runningTasks).isEmpty();
  }

  @Test
  void leavesMemoryForTheNextUserWhenManyAreAtTheirLimit() {
    createAdmission(1000, Duration.ZERO);
    for (int index = 0; index < 6; index++) {
      Reservation reservation = startRequest("user" + index, 0).newReservation();
      assertThatThrownBy(() -> LongStream.generate(() -> MEBIBYTE).forEach(reservation::add))
          .isInstanceOf(RefusedException.class);
      if (index == 0) {
        assertThat(readGauge("reserved.bytes")).isBetween(BUDGET_BYTES / 4, BUDGET_BYTES / 2);
      }
    }

    startRequest("asha", 1).close();
  }

  @Test
  void refusesAtOnceWhatCanNeverFit() {
    createAdmission(1000, UNLIMITED);

    assertThatThrownBy(() -> startRequest("ci", 200))
        .isInstanceOf(RefusedException.class)
        .hasMessageContaining("more than 112 MiB");
  }

  @Test
  void reportsAnUnknownOutcomeOnceAWriteHasBegun() {
    createAdmission(1000, Duration.ZERO);
    try (var _ = startRequest("ci", 100);
        Task task = admission.startRequest("asha", TRANSPORT_BYTES)) {
      task.beginWrite();

      assertThatThrownBy(() -> task.newReservation().add(100 * MEBIBYTE))
          .isInstanceOf(OutcomeUnknownException.class);
    }
  }

  @Test
  void completesGrowingTasksThatNeedManyTimesTheBudgetTogether() throws Exception {
    createAdmission(1000, UNLIMITED);

    assertThat(runGrowingTasks(/* userCount= */ 1, /* taskCount= */ 200, /* mebibytes= */ 25))
        .isEqualTo(200);
  }

  @Test
  void resolvesADeadlockWithoutATimeout() throws Exception {
    createAdmission(1000, UNLIMITED);

    assertThat(runGrowingTasks(/* userCount= */ 5, /* taskCount= */ 100, /* mebibytes= */ 100))
        .isPositive();
  }

  @Test
  void refusesAnOlderJobInsteadOfARequestInADeadlock() throws Exception {
    createAdmission(1000, UNLIMITED);
    Future<?> request;
    try (Task job = admission.newJob("webhooks", 1).startTask()) {
      Reservation reservation = job.newReservation().add(120 * MEBIBYTE);
      request =
          executor.submit(() -> {
            try (Task task = startRequest("asha", 50)) {
              task.newReservation().add(30 * MEBIBYTE);
            }
          });
      await().forever().until(() -> readGauge("queued") == 1);

      assertThatThrownBy(() -> reservation.add(45 * MEBIBYTE)).hasMessageContaining("no memory");
    }
    request.get();
  }

  @ParameterizedTest
  @ValueSource(ints = {10, Integer.MAX_VALUE})
  void evictsAClientThatSendsAlmostNothingWhenAnotherWaits(int millisPerByte) throws Exception {
    createAdmission(1000, UNLIMITED);
    var holding = new CountDownLatch(1);
    Future<Boolean> interrupted =
        executor.submit(() -> {
          try (Task task = startRequest("ci", 100)) {
            holding.countDown();
            InputStream client = task.watchInput(createSlowClient(millisPerByte));
            assertThatThrownBy(client::readAllBytes).isInstanceOf(ClientStalledException.class);
            return Thread.currentThread().isInterrupted();
          }
        });
    holding.await();

    startRequest("asha", 100).close();

    assertThat(interrupted.get()).isFalse();
  }

  @Test
  void keepsAnIdleSessionOfAnotherUserDuringAFlood() throws Exception {
    createAdmission(1000, Duration.ofMillis(500));
    var started = new CountDownLatch(1);
    Future<Integer> session =
        executor.submit(() -> {
          try (Task task = startRequest("asha", 0)) {
            started.countDown();
            return task.watchInput(createSlowClient(Integer.MAX_VALUE)).read();
          }
        });
    started.await();

    try (var _ = startRequest("ci", 70)) {
      assertThatThrownBy(() -> startRequest("ci", 100)).hasMessageContaining("no memory");
    }

    assertThat(session).isNotDone();
  }

  @Test
  void sendsKeepalivesDuringAComputation() {
    createAdmission(1000, UNLIMITED);
    var client = new ByteArrayOutputStream();
    try (Task task = startRequest("ci", 0)) {
      OutputStream output = task.watchOutput(client);
      task.setKeepalive(() -> output.write(1));
      while (client.size() < 2) {
        task.checkpoint();
      }
    }

    assertThat(client.toByteArray()).containsExactly(1, 1);
  }

  @Test
  void reservesForStoredDataUpToABound() {
    createAdmission(1000, Duration.ZERO);
    try (Task task = startRequest("ci", 0)) {
      task.getWorkingSet().addObject(MEBIBYTE);
      assertThat(readGauge("reserved.bytes")).isBetween(8 * MEBIBYTE, 9 * MEBIBYTE);

      task.getWorkingSet().addObject(10_000 * MEBIBYTE);
      assertThat(readGauge("reserved.bytes")).isBetween(50 * MEBIBYTE, 64 * MEBIBYTE);

      task.getWorkingSet().clear();
      assertThat(readGauge("reserved.bytes")).isLessThan(MEBIBYTE);
    }
  }

  @Test
  void keepsAnotherUsersCloneWhileAUserWaitsOnlyForTheirOwnShare() throws Exception {
    createAdmission(1000, Duration.ofSeconds(3));
    var started = new CountDownLatch(1);
    Future<Integer> clone =
        executor.submit(() -> {
          try (Task task = startRequest("asha", 3)) {
            started.countDown();
            return task.watchInput(createSlowClient(Integer.MAX_VALUE)).read();
          }
        });
    started.await();

    try (var _ = startRequest("ci", 70)) {
      assertThatThrownBy(() -> startRequest("ci", 100)).hasMessageContaining("no memory");
    }

    assertThat(clone).as("the other user's clone").isNotDone();
  }

  @Test
  void servesAUserWhoseRelaysHoldAllThatTheyMay() {
    createAdmission(1000, Duration.ZERO);
    List<Task> relays = new ArrayList<>();
    assertThatThrownBy(
            () -> {
              while (true) {
                relays.add(admission.startRelay("ci", 2 * MEBIBYTE));
              }
            })
        .hasMessageContaining("no memory");

    assertThatCode(() -> admission.startRequest("ci", 2 * MEBIBYTE).close())
        .doesNotThrowAnyException();
    relays.reversed().forEach(Task::close);
  }

  /** Returns how many of the tasks got all of their memory. */
  private int runGrowingTasks(int userCount, int taskCount, int mebibytes) throws Exception {
    var usedBytes = new AtomicLong();
    var started = new CountDownLatch(taskCount);
    List<Future<Integer>> results = new ArrayList<>();
    for (int index = 0; index < taskCount; index++) {
      String user = "user" + index % userCount;
      results.add(
          executor.submit(() -> {
            try (Task task = startRequest(user, 0)) {
              started.countDown();
              started.await();
              return tryGrow(task.newReservation(), mebibytes, usedBytes) ? 1 : 0;
            }
          }));
    }
    int completedCount = 0;
    for (Future<Integer> result : results) {
      completedCount += result.get();
    }
    assertThat(readGauge("reserved.bytes")).isZero();
    assertThat(readGauge("queued")).isZero();
    return completedCount;
  }

  private static boolean tryGrow(Reservation reservation, int mebibytes, AtomicLong usedBytes)
      throws InterruptedException {
    int count = 0;
    try {
      for (; count < mebibytes; count++) {
        reservation.add(MEBIBYTE);
        assertThat(usedBytes.addAndGet(MEBIBYTE)).isLessThan(BUDGET_BYTES);
        Thread.sleep(Duration.ofNanos(10_000));
      }
      return true;
    } catch (RefusedException e) {
      return false;
    } finally {
      usedBytes.addAndGet(-count * MEBIBYTE);
    }
  }

  private static InputStream createSlowClient(int millisPerByte) {
    return new BlockInputStream() {
      @Override
      protected int readBlock(byte[] target, int offset, int length) {
        // Like a library that restores the interrupt flag, this leaves it set.
        LockSupport.parkNanos(Duration.ofMillis(millisPerByte).toNanos());
        return 1;
      }
    };
  }

  private void createAdmission(int maxRequestCount, Duration queueTimeout) {
    admission =
        new Admission(
            new AdmissionConfig(
                BUDGET_BYTES,
                maxRequestCount,
                1,
                1,
                queueTimeout,
                /* stallTimeout= */ Duration.ofMillis(100)),
            meters);
  }

  private Task startRequest(String user, int mebibytes) {
    Task task = admission.startRequest(user, TRANSPORT_BYTES);
    task.newReservation().add(mebibytes * MEBIBYTE);
    return task;
  }

  private long readGauge(String name) {
    return (long) meters.get("legate.memory." + name).gauge().value();
  }
}
