package dev.legate.federation.link;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.legate.core.Messages;
import dev.legate.core.RefusedException;
import dev.legate.core.proto.Refusal.Code;
import dev.legate.federation.SiteMethod;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Dispatches encoded requests to the handlers of {@link SiteMethod}s. */
public final class MethodTable {
  private static final String UNKNOWN_METHOD_PREFIX = "the called node does not have the method ";

  private final Map<String, SiteMethod.Handler<ByteString, ByteString>> handlers =
      new ConcurrentHashMap<>();

  public <Q extends Message, R extends Message> void register(
      SiteMethod<Q, R> method, SiteMethod.Handler<Q, R> handler) {
    SiteMethod.Handler<ByteString, ByteString> encodedHandler =
        (caller, projectId, body) ->
            handler
                .handle(caller, projectId, Messages.parse(method.requestParser(), body))
                .toByteString();
    checkState(
        handlers.putIfAbsent(method.name(), encodedHandler) == null,
        "Method %s is already registered",
        method.name());
  }

  /** Returns whether {@code refusal} comes from an earlier release that lacks the called method. */
  public static boolean isUnknownMethod(RefusedException refusal) {
    return refusal.getRefusal().getMessage().startsWith(UNKNOWN_METHOD_PREFIX);
  }

  public ByteString dispatch(String methodName, String caller, long projectId, ByteString body) {
    SiteMethod.Handler<ByteString, ByteString> handler = handlers.get(methodName);
    if (handler == null) {
      throw new RefusedException(Code.UNAVAILABLE, UNKNOWN_METHOD_PREFIX + methodName);
    }
    return handler.handle(caller, projectId, body);
  }
}
