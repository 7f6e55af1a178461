# A DELETE's body was dropped, or was refused after the write had left

**Found by** testers of the API, as two bugs.

**How it showed.** A `key` in the body of a `DELETE` was ignored, so the retry withdrew a later version. And a `DELETE`
with a broken chunked body got 400, and was stored all the same: 20 of 20.

**Cause.** A call that takes no body ran as soon as its head had come.

**Fix.** `NoBody` holds back every such call but a `GET` until its request has ended, the operator's calls too. A body
gets 400, which for a withdrawal says where the key goes. `{}`, `null` and white space pass, since some libraries send
those and nothing is lost with them.

Taking the key from the body was the other option. A proxy may drop the body of a `DELETE`, and the key with it.

**Cost.** None for a request that declares no body.

**Test.** `ProtocolTest.aDeleteWithABodyIsRefusedAndStoresNothing`.
