package dev.legate.core;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;

/** Decodes messages that are nested as bytes. */
public final class Messages {
  private Messages() {}

  /** The message's byte fields share the memory of {@code bytes}. */
  public static <M> M parse(Parser<M> parser, ByteString bytes) {
    CodedInputStream input = bytes.newCodedInput();
    input.enableAliasing(true);
    try {
      return parser.parseFrom(input);
    } catch (InvalidProtocolBufferException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the site-local value of {@code key}, or the default message if there is none. */
  public static <M> M readLocal(ProjectView view, String key, Parser<M> parser) {
    return parse(parser, view.local().find(key).orElse(ByteString.EMPTY));
  }
}
