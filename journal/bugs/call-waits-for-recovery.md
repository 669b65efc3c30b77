# Forwarded requests waited for another site's recovery

**Found by** the history checker, with five nodes per site at `c70ce253`, on an overloaded machine. A model read the logs.

**Symptom.** While frankfurt recovered from a restore, 25 lease moves, pushes and merges at bangalore had no answer
after 120 s. The nodes answered after up to 197 s, each project's requests together, mostly with "frankfurt was restored from a backup".

**Cause.** `SiteCalls.serveCall` waits for the records that the caller had applied, and only the handler checked for a recovery.
A restored site lacks all records since its backup, and each one that arrived reset the caller's progress timeout.
So a call waited for the project's whole recovery, and was then refused unless all other projects had recovered too.

**Fix.** A callee that still lacks records after its first wait, a quarter of `federation.progressTimeout`, refuses the call if it
is recovering. All ordered calls pass there, including cancellations, merges and calls that the primary relays.
A call whose records are present runs as before.

**Test.** `CallDuringRecoveryTest`: the push took 41 s before the fix, and 5 s after it. The five-node run was not repeated.

**Cost.** A request for the project that recovers last is refused, where it could succeed after the wait.

**Limit.** A call to a site that is not recovering still waits for a backlog for as long as that makes progress, as P6 allows.

The run also reported "Some requests kept failing after the last fault". That followed from the
[slow recovery](recovery-exceeds-timeout.md), which took 368 s and ended one second after that check's timeout.
