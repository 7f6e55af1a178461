# Filters that few posts pass

**Problem.** Such a subscription's circle stays wide, so every post with its word read its record and parsed its filter. Its ball also widened its leaf, which 31 others shared. Removes had no attributes, and visited it too.

**Chosen.** A score in the record finds these subscriptions. They move to their own stretch of the curve, so to their own leaves, and get one condition as a gate in the leaf.
A remove carries 8 bytes for each of its post's attributes. `Where.passes` no longer builds readers, and a record's filters are warmed with its spares.

| not built | why |
|---|---|
| Gates for every `where` | For a filter that half pass, a gate costs a cache line to save half a record's |
| Lists by word and value | It serves only equality, and multiplies a post's probes by its attributes |
| Judging a filter by its form | `condition: new` and `brand: x` look alike |
| Gates of 4 bytes | That leaves four bits of a number's mantissa, so the years 1984 to 2047 would be one |

`bench engine --trials spares,filters --seed 4 --rounds 7 --scale 0.25`, once each, side by side under a profiler on busy cores. Rows whose work did not change differ by up to half, so only the candidates are exact. The parts were not timed apart.

| subscriptions | thousand posts/s | candidates a post | bytes each |
|---|--:|--:|--:|
| no filters, twice | 346 and 459 to 477 and 393 | 12.4, as before | 294, as before |
| `within_m` | 524 to 793 | 6.5, as before | 294, as before |
| a price that half pass | 151 to 177 | 22.5, as before | 319 to 328 |
| 1% with a price that 1 in 1,000 pass | 126 to 247 | 59.0 to 12.4 | 294, as before |
| 1% with `all` | 178 to 222 | 15.5 to 15.8 | 295, as before |
| spares and removes | 56, as before | 50.2, as before | 590, as before |
| the same; 75% with a price that half pass, 5% with a rare one | 15 to 33 | 350 to 77 | 612 to 619 |

The cost model now counts gates, tests of filters, spares and removals. Their starting prices are estimates, which the fit corrects. The forecast used to fade all work with age, which is wrong where posts leave as fast as they come.

**Left.** Over all those rows the engine's time is 35% `Judge.offer`, 17% waiting for records, 13% subscribes, and 2% gates. Routers still send a picky subscription's group every post in its wide box.
