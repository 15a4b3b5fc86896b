# The OpenWrt script damaged the operator's changes

**Found by** the model tester of the operator's tools, with the real `uci`.

**Symptom.** 
- `uci add_list` on `ip6class` made one class of all previous ones.
- Disabling Vento removed a class that the operator had added.
- A reload committed changes that the operator had only staged.

**Cause.** The script wrote an option with several words, restored a saved copy, and shared the staging directory.

**Fix.** It writes a list, reverts only its own removal of `local`, and renames the staged changes while it runs.

**Test.** Three tests in `tests/packaging/test_openwrt_system.py`, with a mock of `uci`.
