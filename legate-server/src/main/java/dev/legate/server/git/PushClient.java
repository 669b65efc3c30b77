package dev.legate.server.git;

import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.legate.core.proto.TruncatedGeneration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * How a client tells a new push from a copy of an earlier one. Optional capabilities are the only
 * part of an advertisement that Git sends back, so their selection encodes the user's generation;
 * see {@link dev.legate.core.request.PushCopies}.
 */
public enum PushClient {
  /** Sends each push once. */
  NOT_REPEATING(1),

  /** Git before 2.29 over HTTP, which is certain to know only {@code agent}. */
  OLD_GIT(2),

  /** Git over HTTP. Its libcurl silently repeats a request whose connection breaks. */
  GIT(4),
  /** Git with {@code http.userAgent}, or another client over HTTP. Only its request shows which. */
  UNIDENTIFIED(4);

  static final String REPORT_STATUS_V2 = "report-status-v2";

  /** A client that has Git's user agent but does not request one of these sets is not Git. */
  private static final List<List<String>> CAPABILITIES_BY_RESIDUE =
      List.of(
          List.of(REPORT_STATUS_V2, PacketLines.OBJECT_FORMAT, PacketLines.AGENT),
          List.of(REPORT_STATUS_V2, PacketLines.OBJECT_FORMAT),
          List.of(REPORT_STATUS_V2, PacketLines.AGENT),
          List.of(REPORT_STATUS_V2));

  private static final List<Set<String>> NAMES_BY_RESIDUE =
      CAPABILITIES_BY_RESIDUE.stream().map(PushClient::listNames).toList();

  /** Other libraries use the prefix too, but no version of three parts. */
  private static final Pattern GIT_AGENT = Pattern.compile("git/(\\d{1,3})\\.(\\d{1,3})\\.\\d");

  private final int modulus;

  PushClient(int modulus) {
    this.modulus = modulus;
  }

  static PushClient ofUserAgent(@Nullable String userAgent) {
    Matcher version = GIT_AGENT.matcher(Strings.nullToEmpty(userAgent));
    if (!version.lookingAt()) {
      return UNIDENTIFIED;
    }
    int major = Integer.parseInt(version.group(1));
    return major > 2 || (major == 2 && Integer.parseInt(version.group(2)) >= 29) ? GIT : OLD_GIT;
  }

  String encodeGeneration(long generation) {
    return String.join(" ", CAPABILITIES_BY_RESIDUE.get(Math.floorMod(generation, modulus)));
  }

  /** Returns empty if {@code request} has no copies. */
  Optional<TruncatedGeneration> findGeneration(PushRequest request) {
    return this == UNIDENTIFIED && !request.hasLeadingSpace()
        ? Optional.empty()
        : decodeGeneration(request.capabilities());
  }

  Optional<TruncatedGeneration> decodeGeneration(Set<String> capabilities) {
    Set<String> names = listNames(capabilities);
    return IntStream.range(0, modulus)
        .filter(residue -> matchesResidue(names, residue))
        .mapToObj(residue ->
            TruncatedGeneration.newBuilder().setResidue(residue).setModulus(modulus).build())
        .findFirst();
  }

  private boolean matchesResidue(Set<String> names, int residue) {
    Set<String> advertised = NAMES_BY_RESIDUE.get(residue);
    Predicate<String> isEchoed = name -> names.contains(name) == advertised.contains(name);
    return switch (this) {
      case NOT_REPEATING -> false;
      case OLD_GIT -> isEchoed.test("agent");
      case GIT, UNIDENTIFIED -> NAMES_BY_RESIDUE.getFirst().stream().allMatch(isEchoed);
    };
  }

  private static Set<String> listNames(Collection<String> capabilities) {
    return capabilities.stream()
        .map(capability -> Splitter.on('=').splitToList(capability).getFirst())
        .collect(Collectors.toSet());
  }
}
