# A paused node's last request changed the store under a test

**How it showed.** On a starved machine, `test_a_node_that_wakes_before_accept_loss_has_ended_does_not_serve_an_undone_child` listed the store, and then got `NoSuchKey` for `placement/000000000011`.

**Cause.** The test has its proxy refuse all requests, pauses the nodes, and then takes the store for still. A request that the proxy had already let through could land later.
Here that must have been the placer's deletion of an old placement, since nothing else was running. I did not reproduce it. The product did nothing wrong.

**Fix.** `pause` now waits until the proxy has finished the requests that were under way. Having `copy` skip a vanished key would have hidden this case,
but a late write could still have landed after the test had put its backup in place. No assertion, limit or workload changed.
