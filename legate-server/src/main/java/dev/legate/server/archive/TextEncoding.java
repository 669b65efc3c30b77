package dev.legate.server.archive;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStreamReader;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetEncoder;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import org.eclipse.jgit.lib.ObjectLoader;

/**
 * A {@code working-tree-encoding}. Java and glibc's iconv, which Git uses, differ in names and in
 * tables, so only compared encodings are listed, each with the characters whose codes differ.
 */
record TextEncoding(Charset charset, CharMatcher mismatches) {
  private static final int BUFFER_LENGTH = 8192;
  private static final CharMatcher SURROGATES =
      CharMatcher.inRange(Character.MIN_SURROGATE, Character.MAX_SURROGATE);
  private static final CharMatcher PRIVATE_USE = CharMatcher.inRange('\ue000', '\uf8ff');
  private static final Map<String, TextEncoding> BY_NAME = createEncodings();

  /** An empty {@code name} means UTF-8. */
  static boolean isUtf8(String name) {
    return name.isEmpty() || normalizeName(name).equals("UTF-8");
  }

  static Optional<TextEncoding> findByName(String name) {
    return Optional.ofNullable(BY_NAME.get(normalizeName(name)));
  }

  static Set<String> listNames() {
    return BY_NAME.keySet();
  }

  static boolean isUtf8Text(ObjectLoader blob) throws IOException {
    return hasOnlyChars(blob, _ -> true);
  }

  /** Returns whether {@code blob} is UTF-8, and each of its characters gets iconv's code. */
  boolean canEncode(ObjectLoader blob) throws IOException {
    return hasOnlyChars(blob, newCharFilter());
  }

  private static boolean hasOnlyChars(ObjectLoader blob, IntPredicate filter) throws IOException {
    char[] buffer = new char[BUFFER_LENGTH];
    try (var reader = new InputStreamReader(blob.openStream(), UTF_8.newDecoder())) {
      for (int length = reader.read(buffer); length >= 0; length = reader.read(buffer)) {
        if (!new String(buffer, 0, length).chars().allMatch(filter)) {
          return false;
        }
      }
      return true;
    } catch (CharacterCodingException _) {
      return false;
    }
  }

  /** Tests UTF-16 code units. Surrogates are mismatches in each encoding that lacks any pair. */
  IntPredicate newCharFilter() {
    CharsetEncoder encoder = charset.newEncoder();
    return unit ->
        !mismatches.matches((char) unit)
            && (Character.isSurrogate((char) unit) || encoder.canEncode((char) unit));
  }

  private static String normalizeName(String name) {
    return Ascii.toUpperCase(name).replaceFirst("^UTF-?", "UTF-");
  }

  private static Map<String, TextEncoding> createEncodings() {
    Map<String, TextEncoding> encodings = new HashMap<>();
    addEncodings(
        encodings,
        "UTF-16=x-UTF-16LE-BOM UTF-16LE-BOM=x-UTF-16LE-BOM UTF-16BE-BOM=UTF-16 UTF-16LE UTF-16BE"
            + " UTF-32=x-UTF-32LE-BOM UTF-32LE UTF-32BE UCS-4=UTF-32BE",
        CharMatcher.none());
    addEncodings(
        encodings,
        "UCS-2=UTF-16LE UCS-2LE=UTF-16LE UCS-2BE=UTF-16BE ASCII US-ASCII LATIN-1=ISO-8859-1 LATIN1"
            + " LATIN2 LATIN-9 KOI8-R KOI8-U CP437 IBM437 CP850 IBM850 CP852 CP866 IBM866"
            + " CP874=x-windows-874 EUC-KR GB2312",
        SURROGATES);
    for (int part : new int[] {1, 2, 3, 4, 5, 6, 7, 8, 9, 13, 15}) {
      addEncodings(encodings, "ISO-8859-%d ISO8859-%<d".formatted(part), SURROGATES);
    }
    for (int codePage = 1250; codePage <= 1258; codePage++) {
      addEncodings(encodings, "CP%d WINDOWS-%<d".formatted(codePage), SURROGATES);
    }
    Map.of(
            "CP949=x-windows-949 GB18030", "",
            "SHIFT_JIS SHIFT-JIS SJIS EUC-JP", "—",
            "CP932=windows-31j WINDOWS-31J", "«¯µ·¸»ゔ",
            "GBK CP936=GBK", "€♁",
            "CP950=x-windows-950", "═╞╡╪",
            "MACINTOSH=x-MacRoman", "∆",
            "TIS-620", "\u00a0")
        .forEach((names, mismatches) ->
            addEncodings(
                encodings, names, SURROGATES.or(PRIVATE_USE).or(CharMatcher.anyOf(mismatches))));
    addEncodings(
        encodings,
        "BIG5",
        SURROGATES
            .or(CharMatcher.anyOf("¢£¥•‾∼☉♁々／＼､"))
            .or(CharMatcher.inRange('Ё', 'ё'))
            .or(CharMatcher.inRange('①', '⑽'))
            .or(CharMatcher.inRange('ぁ', 'ヾ')));
    return Map.copyOf(encodings);
  }

  /** Each word of {@code names} is iconv's name, with Java's after {@code =} if that differs. */
  private static void addEncodings(
      Map<String, TextEncoding> encodings, String names, CharMatcher mismatches) {
    for (String word : Splitter.on(' ').split(names)) {
      var parts = Splitter.on('=').splitToList(word);
      // A reduced Java runtime can lack a charset.
      Optional.ofNullable(Charset.forName(parts.getLast(), null))
          .ifPresent(
              charset -> encodings.put(parts.getFirst(), new TextEncoding(charset, mismatches)));
    }
  }
}
