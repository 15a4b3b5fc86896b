# Every reload dropped first packets for about 30 ms

- **Found by** the model tester of clients.
- **Symptom:** packets without a route, and fragmented ones, were neither delivered nor rejected.
- **Cause:** each reconciliation closed and reopened `vento-lookup`, which discards its queue.
- **Fix:** the descriptor stays open while it refers to that device.
- **Test:** `test_reloads_lose_no_first_packet`.
