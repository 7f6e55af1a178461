# `recover --drop-damaged-keys` failed on a single server

**Found by** a tester of the single server.

**How it showed.** After one flipped bit in `keys-*` the server served nothing, and named that command. It exited with
"sockets/log-1: Name or service not known".

**Cause.** To see whether it needed TLS keys, the command resolved the node's host, which there is a socket's path.

**Fix.** With no other log node to ask it opens no link, and so asks for no keys. The server's messages no longer speak of other
log nodes. One damaged file does not need the command any more, since it is [mended from its second copy](bug-flipped-tick-stops-single.md).

**Cost.** None.

**Test.** `SingleServerIT.damageToItsLastWritesAndRetryKeysStopsItUntilTheyAreGivenUp`, which spoils both copies.
