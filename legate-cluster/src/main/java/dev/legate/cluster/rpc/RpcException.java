package dev.legate.cluster.rpc;

import dev.legate.storage.scheduler.Outage;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** A call failed, timed out or was cancelled. */
public final class RpcException extends RuntimeException implements Outage {
  private static final long serialVersionUID = 1L;

  private final boolean possiblyDelivered;
  private final Status.Code code;

  RpcException(String message, boolean possiblyDelivered, @Nullable Throwable cause) {
    this(message, Status.Code.UNKNOWN, possiblyDelivered, cause);
  }

  private RpcException(
      String message, Status.Code code, boolean possiblyDelivered, @Nullable Throwable cause) {
    super(message, cause);
    this.code = code;
    this.possiblyDelivered = possiblyDelivered;
  }

  static RpcException of(String call, Status status, boolean possiblyDelivered) {
    return new RpcException(
        "%s failed: %s (%s)".formatted(call, status.getCode(), status.getDescription()),
        status.getCode(),
        possiblyDelivered,
        status.getCause());
  }

  Status.Code getCode() {
    return code;
  }

  /** Returns false only if the request never left this node, and so can have no effect. */
  public boolean isPossiblyDelivered() {
    return possiblyDelivered;
  }
}
