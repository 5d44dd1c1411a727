# What belongs in the node, and what in the manifest

A reading of the node against Kubernetes' behaviour found nine faults. No cluster or container engine was at hand, so all of this is from the platform's documents and from plain processes.

| fault | mended in | why there |
| --- | --- | --- |
| The second pod is never ready, since its name resolves only once it is | manifest | Readiness needs peers to call in. Dropping that would make a node with a wrong token or address look healthy |
| A 16 GiB pod on a 256 GiB host starts with 328 MiB of heap | launcher | It worked out a percentage from the host's memory, and the JVM applied that to the pod's. It now always asks for a third. On a machine of over 20 GiB the heap starts at its cap of 6.5 GiB, and not at 5. Reading the cgroup's files in the launcher would have kept the 5, with a second copy of the JVM's own logic |
| On one core the JVM picks the serial collector | JVM options | Naming G1 would make it an error for an operator to name another, so the machine is declared a server instead |
| The port closes a second after SIGTERM | manifest | A pause in the node would slow every stop everywhere, and only the platform knows how slow its balancers are |
| The cache outgrows the volume's limit; the JVM counts the host's cores; probes time out | manifest | A process cannot see a volume's limit or a pod's request |

Idle connections that a balancer drops, and clients that reach only an ingress, were mended with [relaying](../clients/a-job-has-one-connection.md).
