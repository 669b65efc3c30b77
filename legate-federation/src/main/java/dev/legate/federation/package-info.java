/** Streams, forwarding, handoff and flow control between sites. */
package dev.legate.federation;
