package dev.legate.cluster.tls;

import static com.google.common.base.Preconditions.checkArgument;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;

/**
 * A node's site and name. Its certificate carries them as the DNS name {@code
 * NODE.SITE.legate.internal}, which is never resolved: peers verify it whatever address they dial.
 */
public record NodeIdentity(String site, String node) {
  private static final String LABEL = "[a-z0-9](?:[a-z0-9-]{0,61}[a-z0-9])?";
  private static final Pattern LABEL_PATTERN = Pattern.compile(LABEL);
  private static final String SUFFIX = ".legate.internal";
  private static final Pattern DNS_NAME =
      Pattern.compile("(" + LABEL + ")\\.(" + LABEL + ")" + Pattern.quote(SUFFIX));
  private static final Integer DNS_NAME_TYPE = 2;

  public NodeIdentity {
    checkName("site", site);
    checkName("node", node);
  }

  /** Throws {@link IllegalArgumentException} unless {@code name} is a lowercase DNS label. */
  public static void checkName(String kind, String name) {
    checkArgument(
        LABEL_PATTERN.matcher(name).matches(),
        "Invalid %s name '%s': use at most 63 lowercase letters, digits and inner hyphens",
        kind,
        name);
  }

  /** Returns the identity in the verified certificate of the session's peer. */
  public static NodeIdentity ofPeer(SSLSession session) throws SSLPeerUnverifiedException {
    return of((X509Certificate) session.getPeerCertificates()[0])
        .orElseThrow(
            () -> new SSLPeerUnverifiedException("Certificate lacks a name NODE.SITE" + SUFFIX));
  }

  static Optional<NodeIdentity> of(X509Certificate certificate) {
    Collection<List<?>> names;
    try {
      names = certificate.getSubjectAlternativeNames();
    } catch (CertificateParsingException e) {
      return Optional.empty();
    }
    return Stream.ofNullable(names)
        .flatMap(Collection::stream)
        .filter(name -> DNS_NAME_TYPE.equals(name.get(0)))
        .map(name -> DNS_NAME.matcher((String) name.get(1)))
        .filter(Matcher::matches)
        .map(matcher -> new NodeIdentity(matcher.group(2), matcher.group(1)))
        .findFirst();
  }

  public String toDnsName() {
    return node + "." + site + SUFFIX;
  }
}
