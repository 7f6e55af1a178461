# A nearly empty server refused a batch of searches for good

**Found by** a tester of the single server, who loaded 5,000 German searches into one with 1 GiB.

**How it showed.** Every try got 429, "the heap of router-1 is full", while that router had 20 MB left, and the searches would have taken 0.2 MB.

**Cause.** A gateway prices each spelling as new to the routers, and refused a whole batch whose price was over their room. No client shortens a batch after a 429.

| option | verdict |
|---|---|
| Count a spelling once in a batch | It mends these searches, which share 20 phrases, but not 5,000 different ones |
| Let clients halve a refused batch | Three clients, and not the programs that use plain HTTP |
| **Take a beginning of the batch** | Kept |

**Fix.** A batch that could never fit into the routers is halved until it could. The lines behind the cut get 429, and keep their order. The cluster counts as full only if not even the first search fits.

Other rooms still refuse a batch whole, since their prices are near the truth, and the retries in it are then answered at once.

**Cost.** Such a load takes a round for each piece, since the gateway must hear what the last one really took.

**Test.** `RoomGateTest.aBatchThatCostsMoreThanARouterHasLeftIsCutAndDoesNotMakeTheClusterFull`, which failed without the cut.
