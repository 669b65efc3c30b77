package dev.legate.server.git;

import dev.legate.server.proto.ProxyAttempt;
import java.util.Optional;

/**
 * What a transport knows about a push.
 *
 * @param requestId differs between the copies of a push, but not between the attempts of a proxy
 * @param baseUrl the site's URL, for links to reviews
 * @param remoteBaseUrl the prefix of remotes with the transport of this push
 * @param isRelayed whether the user has sent the push to another site
 * @param relayingSite the replica that has passed the push to this site, if it can have copies
 * @param startNanos the push follows every write that was acknowledged before this
 */
public record PushOrigin(
    String requestId,
    String baseUrl,
    String remoteBaseUrl,
    PushClient client,
    ProxyAttempt attempt,
    boolean isRelayed,
    Optional<String> relayingSite,
    long startNanos) {}
