# The server's time for a large push

## Problem

A push of 10 MB took the server 161 to 199 ms, against a goal of 80. Its steps ran one after the other: receiving with the collision-detecting SHA-1, three more passes over the file,
and only then the other nodes' downloads. **It now takes 96 to 110 ms, so the goal is missed.**

## Each change

`scripts/benchmark push-sizes --cores 12 --primary-cores 6 --warm-up 1500` on a quiet 32-core machine. The light client sends a finished pack at once, so nothing hides behind a slow upload.
Medians in ms. The first two rows are one run each of 15 pushes. The last two alternated on the same JVMs, with 8 pushes a round.

| Build | 100 KB | 1 MB | 10 MB |
|---|---|---|---|
| Before | 15 | 51 | 233 |
| Collision detection on other threads, and one pass to publish | 15 | 41 | 132 |
| The same, in the later run | | 59, 54 | 144, 132, 176 |
| Also the copy during the upload | | 43, 48 | 110, 96, 98 |

The two changes of the second row were not measured apart. Stock Git was not timed.

## Hashing

For 10 MB, JGit's SHA-1 takes 60 ms with detection and 46 without, and the JDK's takes 8. So the request computes IDs with the JDK's, and `CollisionCheck` hashes every object again beside the
later steps. The command waits for it. A refused pack can therefore leave an orphan file, as a refused command does.

| Rejected | Why |
|---|---|
| Forcing the compiler to inline JGit's rounds | No gain: 62 to 74 ms. Our inlining limits were not the cause. |
| Detection on the message alone, beside the processor's SHA-1 | A suspect block needs the chaining value, which the JDK does not expose. |
| A native library | Not tried. The 60 ms are now off the critical path. |

The second hash costs 8 ms of CPU time for 10 MB. At most 32 MiB wait for it in one process; beyond that a request waits for its own batches.

## Copying

After the first change, the copy was half of the time. A file's name is its hash, which is known last, and a thin pack's header changes when its bases are added. So `UploadCopier` streams
nameless bytes, and ends with the name and the final header. `FileReplicator` then asks each node for the file as before. The rule for a majority is therefore unchanged, and any failure
of the early copy ends in the former download.

## What remains

Flight Recorder's method tracing on three slower cores, before the early copy, gave 55 ms for receiving 10 MB, 22 for the pass that publishes it and 3 for the commit. Each other node now hashes its copy only after that pass.
Both passes could follow the upload if the header never changed, which needs another stored format. The 60 ms of detection would then be the limit. 1 MB is still slow for its size: its copy took 22 to 28 ms in that trace, mostly not for syncs.
