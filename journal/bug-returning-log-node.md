# A returning log node was sent its entries again and again

**Found by** the run of `market` at full size. The loss of the log's leader cost 2.3 s. Its return cost writes 7.9 s and changes 15 s, and raised the new leader from 1.1 to 1.5 cores, all off its loop.
