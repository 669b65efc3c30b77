# One refused orphan stopped a rejoin for good

**Found by** an independent tester, a model.

**Symptom.** A site answered 503 to all users and rescued nothing, because the primary refused one orphan of the catalog: a new project whose name a deleted
project reserved, or a transfer whose grant failed because the project had been deleted.

**Cause.** A batch of up to 200 orphans was one transaction, and the rejoin repeated it for ever.

**Fix.** A reserved name gets the suffix `-rescued-1`. `OrphanBatchHandler` gives each orphan a transaction. After a refusal that no repeat can overcome, it saves the
orphan's commits as rescue refs, and tries each other change alone. One that is still refused is listed with its content and the reason.

**Rejected.** Listing the whole orphan: one refused change would drop the comments and revocations beside it.

**Cost.** A refused new project still stops the rejoin, with its reason, because a list cannot hold a project. We know of no such refusal.

**Test.** `OrphanBatchHandlerTest`, and three cases of `CatalogRescueTest`. The case of the reserved name passed before this change.
