# A restore made the router forget the LAN prefix of an interim key

- **Found by** a model tester of the operator's tools.
- **Symptom:** after a restore of the state directory and a reboot, LAN hosts preferred a dead prefix for 30 minutes. A briefly full disk did the same.
- **Cause:** `LanTable` compared its prefixes with its last attempted write, never with the file.
- **Fix:** it reads the file every 5 s and at the exit, merges a changed one, and repeats a failed write after 60 s.
  A model tester of the fix found that an unreadable file counted as current. It is now replaced (`test_unreadable_prefix_file_is_replaced`).
- **Cost:** one read every 5 s on a router with a LAN. A power loss before that read still loses the prefix.
- **Tests:** `test_restored_prefix_file_is_merged_with_the_advertised_prefix`, `test_failed_write_of_the_prefix_file_is_repeated`.
