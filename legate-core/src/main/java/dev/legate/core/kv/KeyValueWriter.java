package dev.legate.core.kv;

/** A destination for key-value mutations. */
public interface KeyValueWriter {
  void put(byte[] key, byte[] value);

  void delete(byte[] key);
}
