package dev.legate.cluster.concurrent;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class SharedCallTest {
  @Test
  void callersThatArriveDuringCallShareNextOne() throws Exception {
    List<CompletableFuture<Integer>> calls =
        List.of(new CompletableFuture<>(), new CompletableFuture<>());
    SharedCall<Integer> shared = new SharedCall<>(calls.iterator()::next, Runnable::run);

    Future<Integer> first = shared.startOrJoin();
    Future<Integer> second = shared.startOrJoin();
    Future<Integer> third = shared.startOrJoin();
    calls.get(0).complete(1);
    calls.get(1).complete(2);

    assertThat(List.of(first.get(), second.get(), third.get())).containsExactly(1, 2, 2);
  }
}
