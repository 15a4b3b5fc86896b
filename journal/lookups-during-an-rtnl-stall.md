# 33 lookups failed once after the loss of a group

- **Found by** `test_lookups_survive_the_loss_of_replicas[True]`, in one CI run on a loaded host. No record of that run remains.
- **Probable cause:** the host's RTNL lock blocked the daemons, which then dropped the first packets that were 3 s old, as they must.
  Another test of that run measured a wait of 2.4 s. This is not proven.
- **Evidence:**

  | Experiment on the test's 16 nodes | Runs | With lost packets |
  |---|--:|--:|
  | Simulated: each level 1 group of 599 seeds loses power | 3,055 | 0 |
  | Simulated: the same during the first publications, with late carrier losses and earlier pauses | 5,099 | 0 |
  | Real daemons | 132 | 0 |
  | Real daemons, all paused for 0.6 to 2.5 s during the lookups | 32 | 0 |
  | The same for 3.2 s | 8 | 8, with 32 to 57 packets |

  Pauses of random subsets lost packets in 6 of 25 runs of 2.5 s, and in none of 75 of up to 2 s.
- **Change:** the experiment reports the lab's total wait for that lock during the lookups, and a failure prints it. The daemon is unchanged.
- **Withdrawn:** repeating a run whose total wait reached 2 s. A failing run lasts 5 s longer, so a review found that this repeated mainly failures.
