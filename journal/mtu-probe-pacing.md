# MTU probes exceeded the control budget

**Found by** the model tester of links. With `interface-rate` 128 and a link MTU of 1,400, control traffic took 56% of the rate for 5 s.

**Cause.** Each attempt followed 20 ms after the previous reply, and the pacer knew of none.

**Fix.** An attempt waits for the pacer and is charged to it. A large reply is charged too, for this kernel's reply to the neighbor's own search. The searches of several links take turns.

**Cost.** A search takes about 25 s at 128 kbit/s. After 3 s the routes get the lower bound, so that TCP does not wait for the rest; a sender may cache that smaller MTU for 10 min.

**Test.** `test_mtu_search_stays_within_the_control_budget`.
