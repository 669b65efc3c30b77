# A rejoin hid its failures, or answered 500

**Found by** independent testers, models.

**Symptom.** A rejoin whose rescue failed showed no progress and no reason at the primary, in the command's output or in a log. `site rejoin` answered 500 if the link dropped during its request.

**Cause.** A failed step was logged at debug level, and discarded the results of the other 255 projects of its page. The primary's list of sites omitted the reported reason.
The request let an `RpcException` escape.

**Fix.** A failed rescue concerns one project. Each cause is logged as a warning once a minute. Both sites' status and the command show the project and the cause to administrators.
An unanswered request is an unknown outcome, as in `site switchover`; `site promote` refuses.

**Cost.** None. The command still waits for as long as the step fails.

**Test.** `OrphanRejoinTest`.
