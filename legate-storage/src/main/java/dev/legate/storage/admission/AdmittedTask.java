package dev.legate.storage.admission;

import dev.legate.storage.admission.Task.Write;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** A {@link Task} that {@link Admission} limits. It equals only itself, so it can be a key. */
final class AdmittedTask implements Task {
  private final CpuMeter cpu;
  private final MemoryAccount memory;
  private final WorkingSet workingSet;
  private final Runnable slotReleaser;
  private final List<Runnable> closeActions = new ArrayList<>();
  private final AtomicBoolean effect = new AtomicBoolean();

  AdmittedTask(
      CpuMeter cpu,
      MemoryAccount memory,
      WorkingSet workingSet,
      Runnable slotReleaser,
      Runnable onClose) {
    this.cpu = cpu;
    this.memory = memory;
    this.workingSet = workingSet;
    this.slotReleaser = slotReleaser;
    closeActions.add(onClose);
  }

  MemoryAccount getMemory() {
    return memory;
  }

  @Override
  public void checkpoint() {
    cpu.checkpoint();
    memory.client.sendKeepaliveIfDue();
  }

  @Override
  public void releaseSlot() {
    slotReleaser.run();
  }

  @Override
  public void setKeepalive(@Nullable Write keepalive) {
    memory.client.setKeepalive(keepalive);
  }

  @Override
  public Reservation newReservation() {
    return new Reservation(memory::adjustUsage);
  }

  @Override
  public WorkingSet getWorkingSet() {
    return workingSet;
  }

  @Override
  public InputStream watchInput(InputStream client) {
    return memory.client.watchInput(client);
  }

  @Override
  public OutputStream watchOutput(OutputStream client) {
    return memory.client.watchOutput(client);
  }

  @Override
  public void recordEffect() {
    effect.set(true);
  }

  @Override
  public boolean hasEffect() {
    return effect.get();
  }

  @Override
  public Runnable saveWriteState() {
    boolean wasWriting = memory.isWriting();
    boolean hadEffect = effect.get();
    return () -> {
      memory.setWriting(wasWriting);
      effect.set(hadEffect);
    };
  }

  @Override
  public void beginWrite() {
    memory.setWriting(true);
  }

  @Override
  public void expectWrite() {
    memory.expectWrite();
  }

  @Override
  public void beginCommand() {
    memory.beginCommand();
  }

  @Override
  public void runOnClose(Runnable action) {
    closeActions.add(action);
  }

  @Override
  public void close() {
    memory.close();
    releaseSlot();
    closeActions.forEach(Runnable::run);
    closeActions.clear();
  }
}
