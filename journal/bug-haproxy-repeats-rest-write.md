# A REST write applies twice behind HAProxy

**Open.** Found by an independent tester, a model.


