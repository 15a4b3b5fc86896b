# A reload under systemd missed a new host name

**Found by** the model tester of the operator's tools, with systemd in a virtual machine.

**Symptom.** After `hostnamectl set-hostname` and a reload, the router kept its former name.

**Cause.** `ProtectHostname` gave the daemon its own UTS namespace.

**Fix.** The unit omits it. The daemon still lacks the capability and the system call to set the name.

**Test.** `test_service_unit_shares_the_host_name_and_reports_a_refused_reload`, which only reads the unit.
