# The outbox counted one pack many times

**Found by** an independent tester, a model.

**Symptom.** A push of 800 MiB with 130,000 tags counted as 100 GiB, and the site refused every user's pushes.

**Cause.** A non-atomic push becomes a command for each 1,000 refs and each owner. Every command named the whole pack, and every
record added its size.

**Fix.** Once a command of the push is accepted, later ones name only their tips, provided that the store has them.

**Cost.** One read barrier for each further command of a push with a large pack.

**Tests.** `OutboxSizeTest`.
