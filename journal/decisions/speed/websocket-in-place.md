# WebSocket frames, read and written in place

*What does our own framing gain over Netty's, and what does it cost?*

## The problem

Every append arrives in a masked WebSocket message. Netty's decoder gathers it, copies it, and unmasks it through checked accessors, and each read passes four more handlers.
[An unreleased commit](append-path.md) had replaced that by `BinarySocket`, which took this stage from 39 to 15 thousandths of a core. That commit was refused over
a fault in this very class, which proved to be [the JDK's](../../bugs/server/k14-compiler-loses-a-local.md).

## What was ported

`BinarySocket` sits straight behind TLS, at both ends. It unmasks bytes where they lie and passes them on as they come, so a message may have any length. Its test runs it against Netty's codec.
It differs from the original in one way. That took a slice of a view for each payload, which is the pattern that the JDK miscompiles. Nodes now have a flag against that, but the Java client runs
in users' JVMs, so the port narrows the one buffer instead.

Vert.x's limit of 30 idle minutes no longer applies to a WebSocket, since its handlers see no traffic. TCP's probes find a dead client, and the limit on connections closes an idle one.

## What it gains by itself

One thread fed masked messages to each decoder, with a node's trap limits, and copied the payload out. Each figure is the best of six rounds in a new JVM, run alternately on a shared machine.

| ns for a message of | Netty's decoder | in place |
| --- | --- | --- |
| 300 bytes | 460, 334, 484 | 230, 241, 156 |
| 5,000 bytes | 2,586, 1,718, 1,710 | 735, 756, 838 |
| 32,000 bytes | 14,965, 13,712, 9,727 | 4,297, 5,871, 5,780 |

At a node's 5,200 messages a second, a microsecond is only 5 thousandths of a core. The loop has warm caches and leaves out the four handlers, so it is a lower bound. It was not timed alone in a whole node.

## What it costs

The client had just been given [a masking loop of its own](../loading/cost-of-a-load.md), over a `byte[]` and eight messages at a time ("Mask a client's messages in one plain loop").
Loading a Parquet file of 4 million rows took 2.64 to 2.82 core-seconds with that, and 2.88 to 2.99 with `BinarySocket`, in four runs each by turns. So a large load is about 8% dearer.
My guess is that a load's tight limit on inlining leaves `ByteBuffer`'s accessors as calls; I did not test it. One framing for both ends won, since two would be the same logic written twice.
