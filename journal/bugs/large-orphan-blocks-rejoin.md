# An orphan above 4 MiB stopped a rejoin for good

**Found by** an independent tester, a model.

**Symptom.** The lost primary had renamed the target of 70 reviews with long descriptions. Its rejoin never ended, and its later pushes were never rescued.

**Cause.** An orphan traveled in one command, and a record can be far larger than the limit for commands.

**Fix.** A batch above 512 KiB travels in the parts that large records use (`OrphanParts`). An upload continues after a cut, and the rescue deletes the parts.

**Rejected.** Splitting the orphan: a rename's ref updates and reviews are replayed together or not at all.

**Cost.** The primary commits such a batch twice, as uploaded and with its decisions on the author's access. An upload that is never completed leaves its
parts until that site's next large rescue in the project.

**Test.** `OrphanBatchHandlerTest` in the state machine, and `OrphanRejoinTest` on processes.
