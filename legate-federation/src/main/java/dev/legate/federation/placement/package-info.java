/** Background work that gives each site the scopes and numbers that it needs in a cut. */
package dev.legate.federation.placement;
