# Merge when ready does not merge after a short read error (open)

**Found by** a tester (a model), on real processes.

**Symptom.** A pack's trees and blobs read as zeros for 10 s, during which the review gets its required status. It has not merged 90 s after the error
ended.

**Likely cause.** Undiagnosed.

**Fix.** No fix tried.

**Test.** None. It depends on the duration of the error.
