/** Carries a sealed site's orphans to the primary, which rescues them. */
package dev.legate.federation.rescue;
