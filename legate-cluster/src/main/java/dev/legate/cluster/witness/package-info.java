/** The directory outside a site's disks that allocates incarnations and reveals a rollback. */
package dev.legate.cluster.witness;
