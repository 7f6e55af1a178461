# One gateway's bad certificate failed the Java clients that drew it

**Found by** a model testing the clients. Posts failed at once with 495, though the other gateway was sound.

**Cause.** 495 was always final, so the client neither moved nor tried again.

**Fix.** It is passing until every gateway has shown a bad certificate with no answer from any in between. Calls, writes and streams share that rule.

**Test.** `CertificatesTest`.

**Cost.** With a wrong authority and one gateway down, the error comes only after the patience, and may be that of the dead gateway.
