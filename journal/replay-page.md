# The replay page

**Problem.** One file, with no network access, must replay a run of 6,000 nodes. Most of a record is routes and packets.

- The page holds only changes of visible state: preferred locator, groups, process state and counts. Routes and lease renewals
  are dropped, and traffic is summed into at most 512 bins.
- A force simulation was not tried: it is quadratic without a spatial index, and 600 leaves of one hub would dominate it.
  Leaves are packed into a disc around their hub, and the discs are placed by stress minimization against 40 pivots.
  A link between two initial islands is made long, so a merge shows two islands and a bridge.

| Simulated merge | Opens in | Per frame |
|---|--:|--:|
| 680 + 320, hubs | 0.35 s | 18 ms |
| 680 + 320, rooftops | 0.23 s | 26 ms |
| 4,000 + 2,000, hubs | 1.43 s | 77 ms |

One run each, in headless Chromium without a GPU, on a busy host. At 6,000 nodes the discs in the middle of the larger
island still overlap, and 100 group colors cannot be told apart; zooming or a higher level is needed there.

The first click test assumed that the middle node of a chain of three is drawn at the center. It is not, and the test now finds a node by its pixels.
