# Four ways in which a lost history outlived its leap

**Found by** `RecoveriesTest`, in 8 of its seeds 113 to 260. Each takes a forced recovery while other nodes run on or sleep.

| how it showed | cause | fix |
|---|---|---|
| By reading only: a result past the leap could lack posts | A copy that replayed was fed from a summary of the lost history, and then from one past the leap. It kept only the later stamp, which hid the lost one | A route keeps all stamps that are ahead of it, and crosses no leap over one |
| A wrong result at a lost position, and a false "unsubscribed" (149, 198). Results lacked posts for good if a later recovery went back to that history (192, 235) | A matcher that still had the lost plan rebuilt a group from the new feed, which leaps over that group's birth. A router that had slept then took the copy for a current one | A rebuild ends without a copy if the feed leaps over the birth |
| Gateways stayed behind until the next write (206, 237) | A copy had seen one lost tick, and the leap had the same number. Its router, which had seen nothing lost, had no next tick to refuse it with | A copy whose position lies in a gap of the plan is refused at once |
| A node stopped for another checksum (132, 208) | A log node had applied the leap, and confirmed a plan from before it as that left the escrow. The model also counted a node as joined before the leap | It confirms no such plan |

**Wrong guess.** I took the first row for the cause of seeds 192 and 235, and they passed with all fixes. With only that one they still failed. The posts that they lacked were just those before a group's birth.

**Test.** `ClientRouteTest`, `LostPlanTest.noGroupIsRebuilt…` and `LostSummaryTest.copiesThatSawOneLostTickGoBackThoughTheFeedRests`. The fourth has only the seeds, which shift with the code: about one in 70 showed it.

**Cost.** A route holds one number for each stamp that it is behind.
