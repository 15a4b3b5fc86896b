# A small crowd needed no migration path

**Found by** continuous integration: `test_case_with_real_daemons[nearly-full-scattered]` failed with
`migration_path_count` 0. Every promise and every other target held.

## Cause

The test was wrong. It starts 10 leaves in a mesh of 33 nodes with 48 locators, and demanded that one of them cause a migration path.
The scenario has a seed, but the groups that real daemons form do not. In 61 runs the count was 0 to 8, and 0 once. In that run every joiner
found a free slot in a neighbor's group, so no node had to move. That is the best outcome, and no fault.

## Change

- With real daemons, the crowd's target `migration_path_count >= 1` holds at full size, like its targets for conflicts and path lengths.
  The simulator repeats its layout, and keeps the target at every size. The workload and all other targets are unchanged.
- `bypass` and `mutual-bypass` now demand one path for each joiner at every size, with both runners. Their joiners meet a full group in a space without room
  for a sibling, so only a path can serve them, and their flows may lose no packet. `mutual-bypass` had 2 paths in each of 16 runs of real daemons.

We rejected repeating the crowd until it shows a path, and enlarging it: neither forces one.
