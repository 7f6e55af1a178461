# The door goes by the log's credit and by what nodes report

## The problem

The gateways' door failed in five ways, and each had been met with one more exception.

| What was seen | Cause |
|---|---|
| At 1.2 times the log's capacity, callers were told that they had exceeded their share, and writes waited up to 170 s | The log's time counted as the caller's debt. The log sent no bills, so the door only capped each caller's bytes |
| [A new cluster refused a modest writer](bug-cold-cluster-refuses.md), and so did a restart with several tokens | Cold code prices writes at 16 to 49 times their estimate. The excuse for five minutes after any restart had three conditions, and missed these |
| A surge of 90,000 subscribes waited 38 s on idle machines, once, just after a mass wake | Not traced, since every refusal had the same words. Two causes were found in the model, below |
| At 1.2 times capacity an overload outlasted its cause by 7 s | Nothing was refused until a request had waited 4 s |
| A light caller waited 320 to 460 ms beside a flood through two gateways, on some seeds | Its gateway's budget shrank with that gateway's use, and it got half of that |

**The floor.** A door adds no wait to a load that the nodes can carry, and in an overload keeps the slowest role busy with a queue of one round trip. What keeps it from that is the age of what it knows: 50 ms for positions, one answer for the log's credit, and 0.5 to 1 s for all that is in the roster.

## Whether to do without prices

These were worked through on paper, against the model's cases. Only the last was built.

| Option | Where it breaks |
|---|---|
| A window for each writer, in its own writes: what was matched in the last lag. Bills only name the heaviest | A new writer has no rate, so it needs a first window. One that suits a batch of 400 is 24 s of work for dear posts through eight gateways, each time that it is given. To shrink it takes a price |
| The same, with the window scaled by the heaviest writer's share over its own | A bill has 64 samples. Among 300 callers the heaviest is noise, and all the others' windows would double |
| One budget in relative prices, so that their scale cancels | It knows nothing of spare time. A modest cluster with 2 s of way could only double its load every 2 s |
| Matchers grant credit, as the log does | A matcher cannot tell whose writes it is working on, and each gateway would need a link to every router and store node |
| **Keep the prices, which are the nodes' own bills. Replace what the door guessed beside them** | Chosen |

## What changed, and what each gains alone

All figures are from the model in `FairShareTest` and the `*SharesTest` classes, with that change switched off, on one seed. They were taken on drafts, so other changes may have been missing too.

| The door guessed | It now goes by | Without it |
|---|---|---|
| 2 MiB a caller may be on the way to the log | The leader's credit, lightest caller first (`LogShare`) | Served by debt, a flood of bytes got 116,000 of another token's posts refused |
| All lag is a queue | The *way*: the log's time, or a lag that stands while the nodes report spare time | Two tokens that need 80% of a matcher lose 167,000 posts behind a log that takes 0.4 s, and 645,000 at 1.5 s. A surge beside posts that are 1.8 s late on a half-idle matcher loses 16,700 subscribes |
| A node that started within five minutes excuses a lag | `warming_up`, from the compilers' time, and whether a warm node would carry the load | 539 writes are refused in four cold spells |
| Late posts mean that newcomers are too dear | Whether a router or a matcher says that it is full, and the measured queue | A keyless surge that is too large delays posts by 2.3 s, where the bound is 2. |
| The longest wait of any result shows how far a caller's fills have come | The positions in the matchers' arrears | Through six gateways the window lets in 1.8 times what the store fills. With one stuck result, a surge still queues at its end |
| An overload begins when a request has waited 4 s | A line that is 2 s long for 2 s | Posts are 5.7 s late 4 s after a burst of 1.2 times capacity |
| A batch that is 4 s old is over its share | Whether its last piece has room, since the first may have waited for an election | 342 of 400 posts are refused |
| A gateway's share is what it lately used, and the root of that for its slack | At least an even part | The light caller's 432 ms, where the bound is 300 |

`Restarts`, `isRestartToBlame`, `isSure`, `isFarLighterThanAnother`, the excuse for idle nodes with several writers, the cap by demand, the root and the cap on bytes are gone. Each refusal names what the write waited for, and five counters give the time of each.
**The door is no smaller:** 59 constants in 2,320 lines, where it had 54 in 2,090. Three excuses are left. With no overdraft, 300 small callers are refused in a slow spell.
The excuse for a lone writer's idle nodes, its floor under the budget and the exception for short queues were taken out together, and ten cases failed. So the way does not replace them.

## Wrong guesses

- **That a larger budget would let a surge in on a long way.** The trust in a growing load was the limit, and 4,800 subscribes were still refused. Trust is a rate now, so it grows with the way.
- **That the cheapest price shows how cold the nodes are.** A light writer's price starts from everybody's, so beside a dear flood it seemed dear too, and the flood passed for cold code. The door takes the most that a writer's own bills allow.
- **That a caller's own samples show how far its fills have come.** A gateway whose subscribes happened not to be sampled took them all for filled. Matchers fill in order, so anybody's position will do.
- **That the window on fills could end as soon as no result waits.** None waits also when the door has starved the store, and a flood then ran up 2,900 to 3,400 waiting results, against a bound of 2,500. Doubling it instead failed on four seeds of five. It ends once what it let in after the backlog has been filled promptly.
- **That 2 s of fills was a safe window.** The backlog is that less the age of the report, and reached 2,560 to 3,400 on three seeds of five. It is 1.6 s now.
- **That the model's overload was the real one.** On real processes, with 180,000 posts and 90,000 withdrawals a second offered, only a tenth to a fifth of the batches were refused, and the median wait grew to 14 s. Withdrawals kept their 4 s, and so filled the client's connections. And without keys only greedy connections were shed, but none is greedy while no more gets in than used to. In the model both waited 4 s for a refusal, and now under 1.1.

## What it costs

- While a node is warming up, a load that a warm one would carry may be up to 10 s late, and so may others beside it. A gateway that has only a small, dear flood cannot tell that from cold code.
- A closed loop of posts whose requests keep waiting over 2 s now gets 429, where it waited up to 4 s.
- A flood that begins on a long way gets more in before its first bill.

## Left

- The window on fills sees reports that are a second old, so the two bounds of `FillFloodTest` still pull against each other. One seed of four misses one by 2 ms. The cure is a word on the delivery link, which is a new message.
- A new flood through eight gateways, at 300 times its estimate, still gets 24 s of work in.
- One overloaded group among idle ones still holds a lone writer's posts for up to 4 s. To let them in at once would put a slow shard 2 s behind, at which all posts are refused.
- Gateways that are themselves short of time send no bill.
