# Placement: the part of a core that a loop gets

## The problem

On eight machines at the full load, the three matchers of one machine fell up to 13 s behind over two minutes, while the others were about 1 s behind. The planner made some 20 moves meanwhile. There were two causes.

- **It measured speed in processor time.** That machine's host withheld half a core. Its loops used 0.37 cores each and the mean loop 0.34, so they looked ordinary. But 0.37 was all that they could get.
- **Lag counted against a matcher only while most others kept up.** All were a second behind, so nobody was to blame.

On 300 matchers, with routers that could not keep up, the planner did the opposite. It went on cutting a young load finer and spreading it while every matcher was 30 s behind, and each new copy was more work for the routers.
In a healthy load there, it began 1,600 steps in 10 s, and over half of that load's moves only parted neighbours.

## Options

| | |
|---|---|
| Read the machine's stolen and system time from the kernel | It is for Linux only, and says nothing of the collector or of a container's limit. Not built |
| Measure speed by the wall clock | A machine that is a little crowded would shed groups though it has time to spare, and processor time would be less even. Not built |
| **Bound each share by what the loop gets** | Built. It does nothing while there is time to spare |

A matcher already timed its engines by both clocks. Their ratio, over half a minute, is `core_share`. A share is now at most 0.8 of that, less a lost machine's part. If those bounds add up to too little, they are all raised by one factor.

Three rules about lag changed with it. A matcher is far behind if it is 2.5 s behind the *median* matcher, and it may then shed to any that is not. While nine in ten are 2.5 s behind the feed, groups are
not split or moved for load. And neighbours are parted only while fewer than 32 copies are on their way. With 16, a test's towns were not parted in time.

## Results

These are two single runs on eight machines, with 40 million subscriptions. Other roles changed between them too, so the gains are not these rules' alone. Both were overloaded at 60,000 posts a second.

| | before | after |
|---|--:|--:|
| moves during the load | 960 | 487 |
| of those, after its first three minutes | 89 | 5 |
| the slowest matcher's lag under the full load, in the last minute | 11.5 to 13.5 s | 2.2 to 3.0 s |
| the mean matcher's | 2.5 to 3.5 s | 1.5 to 1.9 s |
| `core_share` then: least, mean, most | | 0.32, 0.41, 0.52 |

The rule for a cluster that is all behind is tested only on a make-believe cluster.

## A mark-up that outlived its cause

On thirty matchers, loading still took about 330 s. Two matchers had 0.30 cores of work for minutes, where the mean had 0.60. The cold start had left some matchers up to 18 s behind, and lag marks a matcher's load up. That faded
over a quarter of an hour, and a matcher was given more only below 0.43 of its share. Now `core_share` shows a lasting cause, so the mark-up fades over a minute once the lag is gone, and a matcher is fed at 0.7 of its share.
This is tested only on a make-believe cluster.

That cold start is not fixed. While one matcher worked off its 18 s, the gateways held the load back, and only 1.2 million subscriptions came in 45 s.

## Groups that were passed round

A later run on eight machines took the full load, but made 125 moves for load in three minutes, and streams were seconds late during them. The shares were steady, so noise in `core_share` was not the cause.
One machine was twice as fast as the rest. Its matchers had 4 million subscriptions each and used 0.17 cores, of a share of about 0.46. So the other eighteen stood, on average, 13% above their shares, where the band
ends at 15%. Noise tipped one over, and it gave groups to others that were as near the edge. Had the band begun at that average, only 2 of the 125 moves would have been outside it.

The band now begins at the median matcher. On a make-believe cluster, the slower matchers then stop passing groups to each other. It has not run on real machines.

## The simulator at 300 matchers

The aims were a peak of a third of broadcast's, and a fan-out of 15. Both are missed. These are single runs of [the manual's command](../docs/placement.md#in-the-simulator), on different machines, and before the change to the mark-up.

| | peak, cores | broadcast's | counted work at the first jump, over the mean | fan-out | moves while measured |
|---|--:|--:|--:|--:|--:|
| before | 0.052 | not run | 2.67 | 15.1 | 339 |
| after | 0.072 | 0.135 | 2.96 | 15.1 | 116 |

I cannot tell whether the higher peak is the machine, chance, or the slower partings. The peak is a town's results refilling on the few matchers that have it. Smaller groups would lower it and
raise fan-out, as [placement-packing](placement-packing.md) found for shorter runs, so I did not try them. That entry's idea of placing subscriptions with only rare words by word would make room for both.

## What the planner cannot level

- **Compaction.** A matcher that compacted 19 MB a second used 0.15 cores outside its loop, where others used about 0.06. Among thirty, one nearly always is, and moving groups would not help.
- **Counted work has the wrong prices.** It charges 800 ns for a probe. The fit on real machines gave 155 to 222 ns, in six samples from loading and the full load. So a matcher with many cheap probes
  looks busier by counted work than it is: in one sample the busiest had 1.22 times the mean by that count, and 1.12 by its loop's time. I left the prices alone, so that figures stay comparable with the release's.
- **Slow machines get less on purpose**, so counted work and processor time cannot both be even where machines differ by a factor of two.
