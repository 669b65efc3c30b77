# Keeping delivered objects once

## Problem

A delivered record keeps its own copy of its objects for `cluster.payloadRetention`, so that it can be
sent to a restored site. For that week a node stores them twice.

## An attempt that was not merged

A third trim stage replaced each acknowledged payload with the IDs of the record's tips. A restored
peer reported those as missing, and the sender built one pack for all the records that the peer lacked,
excluding what the peer's branches reached. In a test with 8 MiB before the backup and 2 MB in twenty
pushes after it, the restore sent less than 3.9 MB.

The history checker then ran with a release after one second, and with restores, killed and wiped nodes
and cuts. Three restores finished. The fourth, during which the sender lost a node and the link was cut,
made no progress in five projects for six minutes. The cause was not found, nor whether it needs this change.

The change would also not have been enough. A pack file is deleted only by the daily scrub, after
`storage.orphanGracePeriod`. Deleting it sooner looks unsafe as long as a receiver can find a file present
and name it in a command later without renewing its modification time.
