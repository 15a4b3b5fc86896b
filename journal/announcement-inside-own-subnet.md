# An announcement captured a part of another router's subnet

A learned /112 was a longer match than the router's connected /64. The high metric of learned routes decides only between equal prefixes.

| Option | Result |
|---|---|
| Refuse the route | The nodes behind the router lose the prefix, or their packets loop |
| A rule for the subnet | It would need a table without the learned routes |
| Copy the own route, narrowed to the learned prefix | Chosen. It is the existing case of equal prefixes, in which transit follows table 123 |

A route through a router counts too, unless the node announces that prefix: the site's router would return the packets for a part that another gateway serves. A mesh interface can
have such a subnet, so every node now follows the routes of other programs. Routes of a routing daemon are not protected.

**Test.** `test_announcement_captures_no_own_network`.
