# A pod's token was posted to the store

**Found** by an independent model-run review. The manual named a store by `AWS_ENDPOINT_URL`, which the SDK applies to every service. With a
role for the pod, the SDK posted its identity token there, and the node exited without keys.

**Fix.** While that variable is set, `SignInServices` tells the SDK to ignore configured endpoints. The store's is passed to it by hand anyway. A user who
names a sign-in service's own endpoint has made a choice, and the SDK's rules then stand. That is how a store with its own token service is reached.

**Rejected.** Advice alone, which leaves the trap. Refusing to start, although there is an obvious right endpoint. Building the STS client ourselves: profiles that assume a role, and
single sign-on, build their own. An `endpoint_url` in a profile keeps the SDK's meaning, since our manual never advised it.

The same review found that the manual's command for a lifecycle rule replaced all of a bucket's rules. It now starts from those that are there.
