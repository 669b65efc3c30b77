# Email, LFS locks, release assets and deploy keys

Each feature had to fit sites that work apart. The rejected options were not built.

## Which site sends an email

Every site applies every record, so exactly one must act on it, without asking the others.

| Option | Problem |
|---|---|
| The site of the write | Links lead to a site that the user may not reach, and mail crosses the link that is cut. |
| The site that holds the user's personal branch names | A reviewer who never pushes has none. |
| The user's current home site | Sites see a change at different times. A record can then be announced by both or by neither. |
| **The home site in the catalog version that the record names** | It needs a small history table. A site has that version before it applies the record. |

The sender follows each project's log with a stored cursor. A queue filled by the state machine would have cost every
installation a write for each event, with or without email. Reading the current attention set instead of the log would have merged
events that are close in time. SMTP cannot commit together with the cursor, so a crash between the two repeats one message.

## LFS locks

The primary grants them. If each site granted locks and the earliest won later, two artists could spend a cut editing one
file that cannot be merged, which is what a lock exists to prevent. Listing and verification are local, so pushes work in a cut.

## Release assets

An asset's content is an LFS object, and so gets replication, backups and scrubbing without new code. The cost is that deleting an
asset frees nothing.

## Deploy keys

A key is stored like a user's, under the project's ID, and its account is derived when it authenticates. A stored account for each
key would have needed a filter in every list of users.
