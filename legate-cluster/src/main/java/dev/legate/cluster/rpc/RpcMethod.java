package dev.legate.cluster.rpc;

import com.google.protobuf.Message;
import dev.legate.core.FormatVersion;
import io.grpc.MethodDescriptor;
import io.grpc.protobuf.ProtoUtils;

/**
 * A remote method with request type {@code Q} and response type {@code R}. Only nodes of the same
 * site may call it, unless it is declared with {@link #allowOtherSites}.
 */
public record RpcMethod<Q extends Message, R extends Message>(
    MethodDescriptor<Q, R> descriptor, boolean otherSitesAllowed) {
  /** The largest message that a node accepts. */
  public static final int MAX_MESSAGE_BYTES = 32 << 20;

  /**
   * A node of another protocol version would run a call without the fields that it does not know.
   */
  private static final String VERSION_SUFFIX = "V" + FormatVersion.PROTOCOL;

  /** Declares a method with one request and one response. {@code name} is "Service/Method". */
  public static <Q extends Message, R extends Message> RpcMethod<Q, R> unary(
      String name, Q defaultRequest, R defaultResponse) {
    return create(MethodDescriptor.MethodType.UNARY, name, defaultRequest, defaultResponse);
  }

  /** Declares a method on which each side sends any number of messages. */
  public static <Q extends Message, R extends Message> RpcMethod<Q, R> streaming(
      String name, Q defaultRequest, R defaultResponse) {
    return create(
        MethodDescriptor.MethodType.BIDI_STREAMING, name, defaultRequest, defaultResponse);
  }

  public RpcMethod<Q, R> allowOtherSites() {
    return new RpcMethod<>(descriptor, true);
  }

  public String name() {
    return descriptor.getFullMethodName();
  }

  private static <Q extends Message, R extends Message> RpcMethod<Q, R> create(
      MethodDescriptor.MethodType type, String name, Q defaultRequest, R defaultResponse) {
    return new RpcMethod<>(
        MethodDescriptor.newBuilder(
                ProtoUtils.marshaller(defaultRequest), ProtoUtils.marshaller(defaultResponse))
            .setType(type)
            .setFullMethodName(name + VERSION_SUFFIX)
            .build(),
        false);
  }
}
