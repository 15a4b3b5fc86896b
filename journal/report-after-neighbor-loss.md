# Computing the routes right after a neighbor loss threw an exception

**Found by** the model developer of the directory, in `move-restarts` seeds of the simulator, through a [new caller](stable-loss-in-moves.md) of `compute_routes`.

**Symptom.** The core threw `std::out_of_range`. By the code, a `status` or `routes` command that arrives together with a carrier loss makes the same call. That was not seen with real daemons.

**Cause.** A draining export kept its lost next hop until the next pass, and the link layer had already forgotten that neighbor.

**Fix.** A finished drain whose next hop is no peer has no route.

**Test.** `ExportDrainTest.ADrainHasNoRouteThroughALostNeighbor`.
