/** Authentication (tokens, SSH keys, sessions, OpenID Connect) and authorization. */
package dev.legate.server.auth;
