# Subscription ids and read tokens

**Ids.** Any gateway must find a subscription's group from its id alone, the id must hide a home address, and a retry must get the
same id. That asks for deterministic authenticated encryption of 22 bytes.

| option | |
|---|---|
| AES-GCM | The nonce must come from the position, which would then show, or be stored as well. Not built. |
| AES-SIV | The textbook fit, but the JDK lacks it, so it means another library or our own cryptography. Not built. |
| AES key wrap | One JDK call, 44 characters, 80 bits against forgery. Chosen. |

Opening runs at over 900,000 ids a second on one core of a shared machine, so a watch of 100,000 ids takes about 0.1 s, on a side
thread. Base64 leaves two spare bits in the last character, which would give each id four spellings; only one is accepted. The
leading `s` is the format's version, and keeps an id from looking like a command-line option.

**Read tokens.** A token signed with the cluster's seal key could never be withdrawn, since that key never changes. So the MAC is
keyed by the bearer token that asked for it. Rotating a leaked token then also ends every read token made with it. The costs:
checking tries each current token in turn, a routine rotation also makes open pages fetch new read tokens, and the holder of a
bearer token could sign one itself with any expiry, though only for as long as its own token lasts.
