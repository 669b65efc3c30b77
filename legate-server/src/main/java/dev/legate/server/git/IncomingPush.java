package dev.legate.server.git;

import dev.legate.server.auth.ProjectAccess;

/**
 * One push on its way through {@link PushService}; each step adds its outcomes to {@code report}.
 */
record IncomingPush(
    ProjectAccess access, PushOrigin origin, PushRequest request, PushReport report) {}
