# `market` in full, on 0.7.0

## The question of the first run

**Do 40 million searches still fit, now that a sleeper counts as it would awake, and which code takes the time in a mass wake and in the surge?** The fixes of 0.7.0 changed what matchers and routers admit, and
none of them was timed. One machine holds a tenth of the data, keeps all of it in the page cache and has no network, so it shows neither the room nor the cost of a cold question.

The cluster is the smallest that holds the data: 12 store nodes of 4 cores, 18 matchers of 3, 6 gateways of 3, 4 routers of 2, 3 log nodes of 3, and 6 load machines of 4.

## The question of the second run

**Do the log's credit, the new door, one sweeper a shard, rebuilds that begin asleep and the kept page cache hold at full size, and through the faults that brought 0.6.0 down?** Each was tried alone, on a few cores or in the simulation.
The collapses that they answer showed only with 100 million posts, cold pages and uneven hosts. The cluster is the same. After the measured time come the loss of the leader, a gateway and a store node's disk,
slow machines, two matchers' disks, an overload, and the loss of all machines.

## The question of the third run

**Do the changes that the second run called for hold, and does the gate pass?** They are a door that sheds withdrawals, an heir that is judged by its disk, a credit that tells slow commits from a full queue, slices of the feed,
a stronger hold on the page cache, and served copies before replays. The slices do nothing with three store nodes, and the rest showed only here. The cluster and the faults are the same, and the seed is new.
