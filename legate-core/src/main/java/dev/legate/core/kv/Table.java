package dev.legate.core.kv;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Longs;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Function;

/**
 * A typed key range that exists once in each project. The ID is part of the stored format.
 *
 * <table>
 *   <caption>Table IDs</caption>
 *   <tr><td>0x01-0x1f, 0x7f<td>refs, leases and project state
 *   <tr><td>0x20-0x3f<td>reviews
 *   <tr><td>0x40-0x5f<td>catalog
 *   <tr><td>0x60-0x7e<td>any other shared state
 *   <tr><td>0x80-0x9f<td>site-local: the log and shard indexes
 *   <tr><td>0xa0-0xbf<td>site-local: reviews and catalog
 *   <tr><td>0xd0-0xdf<td>site-local: the state of Raft
 *   <tr><td>0xc0-0xcf, 0xe0-0xfe<td>any other site-local state
 * </table>
 *
 * <p>Tables below {@link #FIRST_LOCAL_ID} are shared: sites that have applied the same records hold
 * the same bytes in them.
 */
public final class Table<V> {
  public static final int FIRST_LOCAL_ID = 0x80;

  private final int id;
  private final Function<V, byte[]> encoder;
  private final Function<byte[], V> decoder;

  private final boolean holdsPermissions;
  private final DecodedRows<V> decodedRows = new DecodedRows<>();

  private Table(int id, Function<V, byte[]> encoder, Function<byte[], V> decoder) {
    this(id, encoder, decoder, /* holdsPermissions= */ false);
  }

  private Table(
      int id, Function<V, byte[]> encoder, Function<byte[], V> decoder, boolean holdsPermissions) {
    this.id = id;
    this.encoder = encoder;
    this.decoder = decoder;
    this.holdsPermissions = holdsPermissions;
  }

  public static <V extends MessageLite> Table<V> ofMessages(int id, Parser<V> parser) {
    return new Table<>(
        id,
        MessageLite::toByteArray,
        bytes -> {
          try {
            return parser.parseFrom(bytes);
          } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException("Corrupt value: tableId=" + id, e);
          }
        });
  }

  public static Table<Long> ofLongs(int id) {
    return new Table<>(id, Longs::toByteArray, Longs::fromByteArray);
  }

  public static Table<String> ofStrings(int id) {
    return new Table<>(id, text -> text.getBytes(UTF_8), bytes -> new String(bytes, UTF_8));
  }

  /** Returns this table with a decoder for older values, which returns empty for current ones. */
  public Table<V> orDecodeWith(Function<byte[], Optional<V>> olderDecoder) {
    return new Table<>(
        id, encoder, bytes -> olderDecoder.apply(bytes).orElseGet(() -> decoder.apply(bytes)));
  }

  /** Marks the rows as permissions to write: no change of one overtakes a record that read it. */
  public Table<V> asPermissions() {
    return new Table<>(id, encoder, decoder, /* holdsPermissions= */ true);
  }

  boolean holdsPermissions() {
    return holdsPermissions;
  }

  public int id() {
    return id;
  }

  /** Returns the smallest shard key of table {@code tableId} in a project. */
  public static byte[] encodeBound(long projectId, int tableId) {
    return encodeKey(projectId, tableId, Key.EMPTY);
  }

  private static byte[] encodeKey(long projectId, int tableId, Key key) {
    byte[] suffix = key.getEncoded();
    return ByteBuffer.allocate(Long.BYTES + 1 + suffix.length)
        .putLong(projectId)
        .put((byte) tableId)
        .put(suffix)
        .array();
  }

  byte[] encodeKey(long projectId, Key key) {
    return encodeKey(projectId, id, key);
  }

  /** Returns the number with which {@code shardKey} starts, if it is a key of this table. */
  public OptionalLong findLeadingNumber(byte[] shardKey) {
    return shardKey[Long.BYTES] == (byte) id
        ? OptionalLong.of(ByteBuffer.wrap(shardKey).getLong(Long.BYTES + 1))
        : OptionalLong.empty();
  }

  /** Decodes {@code value}, if {@code shardKey} is a key of this table. */
  public Optional<V> decodeIfOwnRow(byte[] shardKey, byte[] value) {
    return shardKey[Long.BYTES] == (byte) id ? Optional.of(decodeValue(value)) : Optional.empty();
  }

  byte[] encodeValue(V value) {
    return encoder.apply(value);
  }

  /** Like {@link #decodeValue}, for a row that may be read again soon. */
  V decodeRow(byte[] shardKey, byte[] bytes) {
    return decodedRows.getValue(shardKey, bytes, decoder);
  }

  V decodeValue(byte[] bytes) {
    return decoder.apply(bytes);
  }
}
