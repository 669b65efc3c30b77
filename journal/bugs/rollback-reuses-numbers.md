# A rolled-back site reused numbers, and its project stayed stopped

**Found by** the developers, who are models, and reproduced by an independent tester, a model.

**Symptom.** A site that started from old disks served old refs and issued a review number again, even with the link up. The project then
stayed stopped.

**Cause.** Readiness did not wait for the first handshake, the handshake only stopped writes, and nothing could end two histories.

**Fix.** `StartupCheck` holds a node back until another node of its site is serving, or each peer was compared or found unreachable. A
handshake that shows lost records starts a recovery.

`legate site resume --use-primary-history` freezes a replica's copy, and `HistoryRescue` keeps at the primary what only that copy has. It
compares rows, because the logs may not reach back to the fork. The replica's next recovery erases the copy and receives the primary's.
One recovery serves all projects, and its incarnation voids the numbers that the replica held. The primary's history wins even if the
primary was rolled back, because only the primary can write rescue refs and issue any number.

**Impossible.** A site that restarts in a cut must write. Its disks are then the same as after a plain restart at the time of the copy, so no
rule can detect the rollback, and a number can be issued twice. The tester's script does this by default, and still shows the reuse.
`ReviewNumbersTest.siteThatIsRolledBackDuringACutIssuesANewNumber` is expected to fail.

[A catalog with two histories](catalog-stays-stopped.md) needs more steps.

**Cost.** After a restart of a whole site, readiness waits for one round trip for each 256 projects, or for `federation.linkTimeout` in a
cut. A tester measured 6.4 s for 3,000 projects. A rolled-back site is unavailable until it has recovered. The manual listed what a
rescue omits.

**Test.** `RollbackTest`, `ReviewRescueTest.divergedHistoryKeepsItsRevisionAndVetoOnce` and
`RecordStreamTest.discardsOnlyTheHistoryThatWasRescued`.

**Fixed.** The [witness](../witness.md) reveals the rollback during a cut too, and the site serves nothing until it has rejoined. See `DiskConfirmationTest`.
