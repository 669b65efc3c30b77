package dev.legate.server;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Ascii;
import com.google.common.primitives.Bytes;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Feeds a parser seeded mutations of valid inputs. The parser must accept each one or throw an
 * expected exception. {@code -Dfuzz.seed} and {@code -Dfuzz.count} select a longer run.
 */
public final class Fuzzer {
  private static final long FIRST_SEED = Long.getLong("fuzz.seed", 0);
  private static final int INPUT_COUNT = Integer.getInteger("fuzz.count", 3000);
  private static final int MAX_INPUT_BYTES = 64 << 10;
  private static final List<String> TOKENS =
      List.of(
          "\0",
          "\n",
          "\r\n",
          " ",
          "\\",
          "\"",
          "%",
          "*",
          "**/",
          "[",
          "/",
          "..",
          "-1",
          "0000",
          "ffff",
          "2147483648",
          "9223372036854775807",
          "1e999",
          "\uFEFF",
          "İ",
          "😀");

  private final List<byte[]> samples;
  private final List<Class<? extends Exception>> refusalTypes = new ArrayList<>();

  /** The code under test. */
  public interface Parser<T> {
    void parse(T input) throws Exception;
  }

  public Fuzzer(List<byte[]> samples) {
    this.samples = samples;
  }

  public Fuzzer(String... samples) {
    this(Arrays.stream(samples).map(sample -> sample.getBytes(UTF_8)).toList());
  }

  @CanIgnoreReturnValue
  public Fuzzer allowRefusal(Class<? extends Exception> type) {
    refusalTypes.add(type);
    return this;
  }

  public void fuzzText(Parser<String> parser) throws Exception {
    fuzzBytes(input -> parser.parse(new String(input, UTF_8)));
  }

  public void fuzzBytes(Parser<byte[]> parser) throws Exception {
    // Mutations of a refused sample would reach little of the parser.
    for (byte[] sample : samples) {
      parser.parse(sample);
    }
    for (long seed = FIRST_SEED; seed < FIRST_SEED + INPUT_COUNT; seed++) {
      byte[] input = generateInput(new SplittableRandom(seed));
      try {
        parser.parse(input);
      } catch (Exception | StackOverflowError e) {
        if (refusalTypes.stream().noneMatch(type -> type.isInstance(e))) {
          throw new AssertionError(
              "fuzz.seed=%d, input=%s"
                  .formatted(seed, Ascii.truncate(new String(input, UTF_8), 300, "...")),
              e);
        }
      }
    }
  }

  private byte[] generateInput(SplittableRandom random) {
    byte[] input = samples.get(random.nextInt(samples.size()));
    for (int count = 1 + random.nextInt(3); count > 0; count--) {
      int start = random.nextInt(input.length + 1);
      int end = Math.min(input.length, start + random.nextInt(6));
      byte[] replacement = mutateRange(Arrays.copyOfRange(input, start, end), random);
      int suffixStart = random.nextInt(20) == 0 ? input.length : end;
      input =
          Bytes.concat(
              Arrays.copyOf(input, start),
              replacement,
              Arrays.copyOfRange(input, suffixStart, input.length));
    }
    return Arrays.copyOf(input, Math.min(input.length, MAX_INPUT_BYTES));
  }

  private byte[] mutateRange(byte[] range, SplittableRandom random) {
    byte[] token = TOKENS.get(random.nextInt(TOKENS.size())).getBytes(UTF_8);
    byte[] sample = samples.get(random.nextInt(samples.size()));
    int offset = random.nextInt(sample.length);
    // Mutations that keep the length get past the framing of binary formats.
    return switch (random.nextInt(7)) {
      case 0 -> new byte[0];
      case 1 -> token;
      case 2 -> Arrays.copyOf(token, range.length);
      case 3 -> Arrays.copyOfRange(sample, offset, offset + range.length);
      case 4 -> Arrays.copyOfRange(sample, offset, random.nextInt(offset, sample.length) + 1);
      case 5 -> new String(range, ISO_8859_1).repeat(2 << random.nextInt(13)).getBytes(ISO_8859_1);
      default -> {
        random.nextBytes(range);
        yield range;
      }
    };
  }
}
