# An inherited route MTU exceeded that of the interface

**Found by** the model tester of links. An interface was lowered from 1,500 to 1,280 while the daemon was stopped. Its routes kept `mtu lock 1400`, and larger packets were lost without an error.

**Cause.** The prober cleared a limit only when it had itself seen the interface's MTU change, and never probed an interface of 1,280.

**Fix.** Each update removes any limit that is not below the interface's MTU, and every interface is probed.

**Test.** `test_inherited_mtu_does_not_exceed_that_of_the_interface`.
