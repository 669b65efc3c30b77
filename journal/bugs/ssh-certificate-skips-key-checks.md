# An SSH certificate skips the check of the key size

**Found by** a tester (a model), on real processes.

**Symptom.** An RSA key of 1,024 bits is refused, but its self-signed `-cert.pub` file is accepted, and signs in.

**Cause.** `SshPublicKey.parse` tests the class of the decoded key, and a certificate is not an `RSAPublicKey`.

**Fix.** A certificate is refused as a key, because nothing checks its authority, principals or validity. One that is already stored signs in
only if its key is strong enough.

**Test.** `SshCertificateTest`. Its refusal was seen to fail.
