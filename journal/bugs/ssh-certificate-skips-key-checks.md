# An SSH certificate skips the check of the key size (open)

**Found by** a tester (a model), on real processes.

**Symptom.** An RSA key of 1,024 bits is refused, but its self-signed `-cert.pub` file is accepted, and signs in.

**Likely cause.** `SshPublicKey.parse` tests the class of the decoded key, and a certificate is not an `RSAPublicKey`.

**Fix.** No fix tried.

**Test.** `SshCertificateTest.refusesCertificateOfAWeakKey` is expected to fail.
