# Unknown SSH keys blocked the I/O threads

**Found by:** a model.

**Symptom:** While the catalog's shard was slow, two to eight connections that offered an unknown key stopped all SSH traffic of a node.

**Cause:** A key that the node's copy lacks needs a linearizable read. SSHD calls the authenticator on a thread of its fixed I/O pool.

**Fix:** The pool grows on demand, so a lookup delays only its own connection.

**Cost:** A platform thread for each connection that waits or computes, bounded by `ssh.maxConnections`.

**Test:** `SshListenerTest`.
