# Homes judge a gateway by what returns

## Problem

A member announced `default` on a dead line, without `health-check`. Its daemon answered every session request, so its clients stayed offline for good, and `doctor`
passed. "Packets leave and none return" is not enough to leave: a one-way flow, or a host that is down, looks the same.

## Options

These were reasoned, and only the last was built.

| Option | Result |
|---|---|
| A default health check host | Every gateway would probe a third party that nobody chose |
| Count only SYNs, echo requests and DNS queries | Ignores one-way flows, but leaves a working gateway for one absent host |
| The gateway reports whether anything returns for any client | Says nothing at a gateway with one client, nor about an idle alternative |
| Change, and return if it is no better | Gives every UDP flow another public address twice |
| Send a ping to the silent destination | A probe that the user did not send, and many hosts drop it |
| Repeat the user's packet unchanged through another gateway | If the present one works, the host can take the wrong SYN-ACK, and the connection is reset |
| Repeat it from an unused address, and compare | Chosen. It also works with gateways of 0.3.0 |

Three answered copies are needed, because one packet can be lost on a radio. ICMP errors no longer count as replies: the modem of a dead line sends them.

## Measurements

Real daemons on links without delay, on a busy host.

| Case | Before | After |
|---|---|---|
| The nearest gateway is dead from the start; one ping a second | Not run | 6 (IPv4) and 7 (IPv6) of 40 lost, also with both gateways on 0.3.0 |
| The line dies under TCP connection attempts, or pings | Offline for the 30 s of the test | The whole test takes 5 to 6 s |
| The same under one UDP flow | The same | 14 to 15 s |
| 12 s of one-way UDP and SYNs to an absent host | Stays | Stays |

## What failed

- The daemon's own echo requests were repeated too, so a gateway whose firewall drops pings lost its client. Echo messages without data are now skipped.
- The count of replies first required a packet from the gateway's locator, which the firewall learns up to 0.5 s late. A short first exchange then left `doctor` failing.

## Open

A one-way flow through a gateway without a health check is duplicated after 10, 20, 40 s and so on, from another address. The gateway itself still does not know that its line is dead.
