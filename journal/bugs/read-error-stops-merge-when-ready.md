# Merge when ready seemed not to merge after a short read error

**Found by** a tester (a model), on real processes.

**Symptom.** A pack's trees and blobs read as zeros for 10 s, during which the review got its required status. It had not merged 90 s after the error
ended.

**Cause.** The scenario, not the product. The review's author reported the status, which [does not count](../../docs/protection.md#required-statuses).
The review also stayed open without the read error.

**Fix.** None is needed. With the author named as the reporter, the worker logged the read error, retried, and merged.

**Test.** `FailureIsolatorTest` covers the retry.
