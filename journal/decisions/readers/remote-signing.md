# Engines read without keys, by remote signing

A token kept a job to its namespaces, but Spark needed keys for the bucket, and those read every table unless someone wrote a policy for each.

| option | outcome |
| --- | --- |
| vend short-lived keys | Not built. It needs STS and a role to assume, which most stores other than AWS lack or spell differently |
| answer the signing call with a presigned URL, as scans do | Not built. S3 refuses `x-amz-` headers that the signature does not cover, and the SDKs add some |
| one signing route for all tables | Not built. A folder's name is a hash, so a key does not say which namespace it is in |
| **a route for each table, which signs headers** | Built. It is used only by readers that send `X-Iceberg-Access-Delegation: remote-signing`, so others change nothing |

## What is signed

The node does not parse and normalise the reader's URL. It takes the key from the URL's end, allows only characters that no store rewrites,
builds the URL that it would use itself, and signs only if the two are equal. A query, another host or a dot segment then needs no rule of its own.
`Range` is left unsigned, so Java's reader keeps one signature for 30 s and all of a file.

Each signature costs a description of the table. I did not time it. Putting the table's id in the route would save that, but would let a reader
try ids until one hashed to another table's folder.

## PyIceberg

It signs only through `s3fs`. From its source: tables with equal settings share one file system, and the last table's signer replaces the others'. So each
table's settings carry a session token of its own, which is never sent.

Tested against MinIO with Spark and PyIceberg. The two spellings of us-east-1's host are from the SDKs' rules, and were not tried against AWS.
