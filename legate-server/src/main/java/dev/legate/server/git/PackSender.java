package dev.legate.server.git;

import dev.legate.core.RefusedException;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Collection;
import org.eclipse.jgit.lib.Config;
import org.eclipse.jgit.lib.ObjectId;
import org.eclipse.jgit.lib.Repository;
import org.eclipse.jgit.storage.pack.PackConfig;
import org.eclipse.jgit.transport.PreUploadHook;
import org.eclipse.jgit.transport.RefAdvertiser;
import org.eclipse.jgit.transport.RefAdvertiser.PacketLineOutRefAdvertiser;
import org.eclipse.jgit.transport.ServiceMayNotContinueException;
import org.eclipse.jgit.transport.TransferConfig;
import org.eclipse.jgit.transport.UploadPack;

/** JGit's negotiation and pack writer for protocol version 0, without JGit's ref advertisement. */
final class PackSender extends UploadPack implements PreUploadHook {
  private static final TransferConfig TRANSFER_CONFIG = createTransferConfig();
  private static final PackConfig PACK_CONFIG = createPackConfig();

  private final AdmissionControl.Transfer transfer;
  private boolean sendingPack;

  PackSender(Repository repository, boolean stateless, AdmissionControl.Transfer transfer) {
    super(repository);
    this.transfer = transfer;
    setTransferConfig(TRANSFER_CONFIG);
    setPackConfig(PACK_CONFIG);
    // Read permission covers the whole project, so proving reachability would protect nothing.
    setRequestPolicy(RequestPolicy.ANY);
    setBiDirectionalPipe(!stateless);
    setPreUploadHook(this);
  }

  void send(InputStream input, OutputStream output) throws IOException {
    try {
      uploadWithExceptionPropagation(input, output, null);
    } catch (EOFException e) {
      // A version 0 client that asks only for its shallow boundary ends without "done".
      if (sendingPack) {
        throw e;
      }
    }
  }

  @Override
  public void sendAdvertisedRefs(RefAdvertiser unused) throws IOException {
    // The client already has FetchAdvertiser's list, but JGit needs the side effects of sending
    // one.
    super.sendAdvertisedRefs(
        new PacketLineOutRefAdvertiser(PacketLines.newWriter(OutputStream.nullOutputStream())));
  }

  @Override
  public void onBeginNegotiateRound(
      UploadPack sender, Collection<? extends ObjectId> wants, int offeredCount) {}

  @Override
  public void onEndNegotiateRound(
      UploadPack sender,
      Collection<? extends ObjectId> wants,
      int commonCount,
      int unknownCount,
      boolean ready) {}

  @Override
  public void onSendPack(
      UploadPack sender, Collection<? extends ObjectId> wants, Collection<? extends ObjectId> haves)
      throws ServiceMayNotContinueException {
    sendingPack = true;
    if (haves.isEmpty()) {
      try {
        transfer.admitClone();
      } catch (RefusedException e) {
        throw new ServiceMayNotContinueException(e.getMessage(), e);
      }
    }
  }

  private static TransferConfig createTransferConfig() {
    Config config = new Config();
    config.setBoolean("uploadpack", null, "allowFilter", true);
    return new TransferConfig(config);
  }

  private static PackConfig createPackConfig() {
    PackConfig config = new PackConfig();
    // Stored deltas are still reused. Searching for new ones took most of a shallow clone's time
    // (journal/read-path.md).
    config.setDeltaCompress(false);
    return config;
  }
}
