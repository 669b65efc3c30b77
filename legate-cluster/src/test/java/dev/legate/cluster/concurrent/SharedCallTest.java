package dev.legate.cluster.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class SharedCallTest {
  @Test
  void callersThatArriveDuringCallShareNextOne() throws Exception {
    AtomicInteger callCount = new AtomicInteger();
    Semaphore started = new Semaphore(0);
    Semaphore finish = new Semaphore(0);
    SharedCall<Integer> shared =
        new SharedCall<>(
            () -> {
              started.release();
              finish.acquireUninterruptibly();
              return callCount.incrementAndGet();
            },
            Thread::startVirtualThread);
    Future<Integer> first =
        CompletableFuture.supplyAsync(() -> shared.runOrJoin().join(), Thread::startVirtualThread);
    started.acquire();

    Future<Integer> second = shared.runOrJoin();
    Future<Integer> third = shared.runOrJoin();
    finish.release(2);

    assertThat(List.of(first.get(), second.get(), third.get())).containsExactly(1, 2, 2);
  }
}
