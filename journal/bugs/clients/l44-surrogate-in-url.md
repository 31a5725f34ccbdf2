# L44: the Java client sent two batch ids as one

Found by the independent test of the clients. Two batch ids that differed only in an unpaired surrogate named the same batch.

**Cause.** `URLEncoder` encodes half a pair as `?`, so the server's strict decoding saw a valid id.

**Fix.** `ApiRequest.encodeComponent` refuses it with `INVALID_ARGUMENT`, in every path segment and parameter, and so does `findOverlaps`. Names of groups and saved results were
already validated. JSON bodies keep the surrogate as an escape, which the servers [refuse](../readers/w15-unpaired-surrogates.md).

**Cost.** A batch that was stored this way must be named with `?`.

**Test.** `BordermineClientTest.rejectsAnUnpairedSurrogateInAUrl`.
