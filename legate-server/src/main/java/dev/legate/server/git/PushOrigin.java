package dev.legate.server.git;

/**
 * What a transport knows about a push.
 *
 * @param baseUrl the site's URL, for links to reviews
 * @param clientRepeats the client repeats a request whose connection breaks, without telling its
 *     user
 * @param mayBeRepeat the connection suggests that this request is such a repeat
 */
public record PushOrigin(
    String requestId, String baseUrl, boolean clientRepeats, boolean mayBeRepeat) {}
