# Webhook secrets that only their site can read

## The problem

A hook is a setting of one site. It travels in the catalog, so that a restored or emptied site gets it back. Every site and every backup therefore had
all secrets in plaintext, also an office that stores none of the hook's projects. A secret lets its holder forge events for a CI server.

## Options

| Option | Verdict |
|---|---|
| Omit other sites' secrets from the records that a replica receives | Rejected. The records are linked by their hashes, and any replica can become the primary. |
| Keep the secret only in the site's local data | Rejected. A hook that is newer than the backup would return without it, which `RestoreSettingsTest` forbids. |
| Encrypt for the nodes' certificates | Rejected. Certificates are renewed, and a restored site can have other nodes. |
| A key in the configuration | Rejected. It would be off by default, or an upgrade step for everyone. |
| A key in the site's local data and in its witness | Chosen. |

The witness is the one place that already outlives a site's disks. It had held no secret, so its directory now needs the protection of a data directory.
The key alone opens nothing: the ciphertexts are in the catalog.

An emptied site generates a new key, reads the old one from the witness, and encrypts its secrets again, so that its next backup is complete by itself.
The same step converts the plaintext of earlier releases.

If the key is gone, a delivery fails and is retried. Sending it unsigned would have a receiver drop it for good, and deactivating the hook would skip events.

## Limits

URLs stay readable everywhere, because a promotion lists the hosts of the lost site's hooks. Some receivers put a token into their URL.
