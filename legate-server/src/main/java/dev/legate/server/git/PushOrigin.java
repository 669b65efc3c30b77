package dev.legate.server.git;

/**
 * What a transport knows about a push.
 *
 * @param baseUrl the site's URL, for links to reviews
 * @param mayBeRepeat the client may have sent the same request before, without telling its user
 */
public record PushOrigin(String requestId, String baseUrl, boolean mayBeRepeat) {}
