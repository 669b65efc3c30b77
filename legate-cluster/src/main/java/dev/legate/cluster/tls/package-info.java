/** Certificates and the node identities that they prove. */
package dev.legate.cluster.tls;
