# Splitting and folding words

**Problem.** A keyword and a post must give the same words however each was typed, at 60,000 posts a second, without merging
words that differ. Rates are from `bin/nearwatch bench gateway`, one core of a busy shared 32-core EPYC, medians of five.

## Speed: ICU for all, or a short cut

| texts a second | |
|---|--:|
| The workload's ASCII texts, 37 bytes, through ICU | 533,000 |
| The same, through the short cut | 8,260,000 |
| A French, Russian, Japanese and Thai sentence | 284,000; 193,000; 160,000; 135,000 |

A second run, with another collector and the machine busier, gave 499,000 and 1,740,000 for the first two rows; why the short cut
fell so far was not found. In the first run a whole post line took
3.5 µs with the short cut, so ICU's 1.9 µs would have added half again.

Two splitters would mean
every tailoring written twice. Instead the ICU step only normalises and marks boundaries with spaces, and one byte scanner applies
the punctuation rules to both. A property test holds the two paths equal on ASCII.

## Folding: as little as the rule allows

Stripping every mark after NFD is the usual recipe, and it merges パン with ハン, ข้าว with ขาว, мой with мои and काम with कम.
Marks are therefore dropped only after a Latin letter. NFKC case folding needed three guards, each reasoned from the
character data and now covered by examples: symbols go first (else "bike™" is "biketm"), Thai and Lao vowel AM stay composed
for the dictionaries, and loose Korean letters stay loose.

Greek is the hard case. Capitals are usually written without accents, so `ποδήλατο` misses "ΠΟΔΗΛΑΤΟ". Dropping the accent
would merge πότε and ποτέ. The rule against merging won.

## Tailoring

- Keeping `+` and `#` on every word would make `bike` miss "bike+ helmet". Only a single letter keeps them.
- As a plain separator, `&` lets `AT&T` find "look at T-shirts", and files it under the very common word "at". As a joiner it
  makes `bike` miss "bike&helmet". It joins only beside a single letter.
- One word for each Chinese character would find every substring, but then 京都 finds "東京都", and the index's terms are very
  common. Dictionaries were chosen. Their cost showed on the first trial: "マウンテンバイク" stays one word, while "ロードバイク" is two.

## Worst cases, for one 16 KiB post

| text | first version | now |
|---|--:|--:|
| 8,000 combining marks in the wrong order | 71 ms | 0.5 ms |
| 5,400 of one Tibetan vowel that decomposes | 66 ms | 0.2 ms |
| 5,400 of one Thai, Khmer, Japanese or Chinese letter | 3 to 5 ms | 2 to 6 ms |

Canonical reordering is quadratic in a run of marks, so a batch of such posts could have held an event loop for over a minute.
Runs are now cut at 30. ICU's first use took 200 ms and its first Japanese text 80 ms more, so a gateway loads both on a side
thread as it starts.
