# Keys for one table

*How does an engine that cannot have its requests signed read one table and no other?*

## The problem

Trino cannot have its requests signed by a catalog, so it needed keys of its own, and those read every table. Warehouses that read several buckets have the same need.

## Decisions

The catalog calls STS's `AssumeRole` with a session policy of `s3:GetObject` on the table's folders. One setting, `reader-role`, turns it on. It is off until set, since it needs a role that only the operator can make.

| question | answer | why |
| --- | --- | --- |
| which folders | those that follow from the version's own key | Asking the table's home again would cost each load a second proof of ownership. A pinned name has by then been shown to be the table's |
| one credential, or one for each bucket | one, whose prefix is `s3://` if the table has several folders | Iceberg's Java provider renews only when there is exactly one |
| life and sharing | an hour, shared by a table's readers for 15 minutes | An hour is AWS's limit for a role that a role assumes. Keys for each reader would be 2,000 calls a burst on one table. The cost: the store's audit log names the table, and not the reader |
| STS is down at a start | the node warns, and starts | A restart must not wait for a service that only readers need. A refusal does stop it |
| STS is down at a load | 503 | Leaving the keys out would send a keyless reader to its default chain, with a far worse message |
| a store that ignores policies | refused at the start, by reading outside the keys' folder | On MinIO the keys have the node's own rights but for the policy. A gateway that dropped it would hand those to every reader |

## Checked

On MinIO's STS, Spark, Trino 483 and PyIceberg each read two tables with only a token, and Iceberg's provider renewed its keys through `/credentials`.
The keys could not read another table or `identity`, list, overwrite or delete.

## What is left

- It has not run on AWS, nor with SSE-KMS, for which the policy has a statement.
- A burst that loads 2,000 different tables makes 2,000 calls at once, and AWS allows an account about 600 a second. Remote signing has no such limit. Fetching keys at the seal, beside the checkpoint, would hide some of the wait.
