# One text changed how later Japanese was split

**Found by** a model reviewing the code against its libraries. After any text with `〱`, a gateway split `ー自転車ー` into other words, so
`自転車` missed it and a retry of an earlier post got 409.

**Cause.** ICU's word iterator has static state. When it meets a dictionary character that no engine handles, it gives up on that
character's whole script for the life of the process. U+3031 to U+3035 are such characters, and their script, Common, is also that of `ー`.
A `ー` that came before the Japanese dictionary had loaded did the same. Read in the bytecode of 79.1.

**Fix.** ICU never sees those five marks: it gets a space, and `UnicodeFolder` joins the mark to neighbouring kana and kanji as
Unicode's rules do. The class loads the dictionary before its first use. Retries no longer depend on words at all
([the digest](bug-other-content-is-duplicate.md)).

Making the marks separators would have been shorter, but a stored keyword with one would then have stopped matching.

**Test.** `EarlierTextsTest` loads a fresh ICU for each case. It sends every character of the first two planes between two splits of
five scripts, and compares the marks' splits with the frozen release's.

**Across the upgrade.** A release knew a retry by its words, so what a gateway in the bad state had stored got 409 from the mended one. A write that the state could
have changed is now also split in that way, and after a conflict it is sent once more with that hash and the right words. Sending both hashes at once would have changed the
log's entries for one retry window's sake. `EarlierTextsTest` holds that split against the frozen release on 20,000 texts, and `SecondAsksTest` against hashes from 8cd0e2e.

**Left.** A keyword that starts with `ー`, and was stored by a gateway in the bad state, keeps its wrong words until it is subscribed again.

**Cost.** One more pass over text outside ASCII, and a write in which `ー` begins Japanese is parsed twice. Neither was measured.
