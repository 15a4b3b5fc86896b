# A long `expose` or `announce` list disabled the edge firewall

- **Found by** a model tester of the operator's tools.
- **Symptom:** 1,024 prefixes in `expose`, or 512 in `announce`, passed validation on a gateway. The firewall then failed with EINVAL or ENOBUFS.
- **Cause:** the rules exceeded the netlink transaction of 1 MiB, and neither list had a limit.
- **Fix:** a transaction takes 4 MiB, and the configuration is refused with over 1,024 values in `expose` or 256 in `announce`.
- **Cost:** a longer list that fitted before is refused. In a user namespace, `net.core.wmem_max` may limit the transaction further.
- **Tests:** `test_longest_lists_fit_the_firewall_and_longer_ones_are_refused`.
