# K763: the packaged nginx site turned the quota on registrations off

Found by the tester of field cases, a model (the case `field5/05`): 12 of 12 registered from one address, under a quota of 3.

**Cause.** `packaging/nginx.conf` set no `X-Forwarded-For`, so every caller was loopback, which is not counted. It also passed on whatever header the caller sent.

**Fix.** It sets the header, and limits an address to 1,024 connections, as the server would. The tester read two more of the kind. The Kubernetes service now keeps callers' addresses, which has not run under a cluster.
And a header that ends in `ADDRESS:PORT` is counted, where it was passed over.

**Tests.** `test_the_server_is_told_the_callers_address_and_not_what_the_caller_claims` in `checks/deployments/test_nginx.py` runs a real nginx, and so is outside CI.
`registrations_behind_a_proxy_count_by_the_address_that_it_gives` has the port. Both failed first. No test opens the 1,025th connection.
