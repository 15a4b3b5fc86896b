# `no-stable-address` left parts of the tunnel behind

- **Found by** the model testers of the operator's tools and the directory.
- **Symptom:** a relay dropped other nodes' tunnel packets from interfaces that appeared later. The stable address stayed on the LAN and
  remained the router's source. After the setting was removed, a stale fragmenter entry was a black hole.
- **Cause:** disabling the tunnel removed only its devices, and the filter's interface set was no longer updated.
- **Fix:** it also removes the addresses, the label and the fragmenter's routes. The filter exists and stays current without the tunnel,
  since it also protects the directory's port.
- **Tests:** `tests/daemon/test_setting_changes.py`, which compares a reload, a restart, and a restart with a later reload against a first start.
