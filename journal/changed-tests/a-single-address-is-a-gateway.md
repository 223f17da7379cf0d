# A single address is a gateway

`TestGatewaysFollowTheName` wanted no gateway for a name with one address. It now wants that one, since a shared pool mixed two disks when the name moved.
Its helper also marks new gateways as tried, and `TestANewAddressGetsNoRequestUntilItHasAnswered` has the time before that. Neither is a fault test.

A second reader compared the two forms, and found the test as strict as before.
