# A LAN MTU below 1,280 removed the router's stable address

- **Found by** the model testers of the operator's tools and of clients.
- **Symptom:** the tunnel devices vanished until the MTU was raised.
- **Cause:** the kernel refused the LAN's address, which counted as a failure of the whole tunnel setup.
- **Fix:** a failure on the LAN affects only the LAN. It is retried every 2 s, shown as `lan_error`, and fails `doctor`.
- **Test:** `test_small_lan_mtu_affects_only_the_lan`.
